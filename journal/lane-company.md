# A lane that knows its error and waits for company

Date: 2027-01-06 · Kind: decision · Crate: execution · Status: replaced

This replaces the rules of [checking-before-signing.md](checking-before-signing.md), and [hints.md](hints.md) later changed some. Figures are simulated, with 900 validators, unless stated.
*Noisy* is a `jitter` of 0.12. *Beyond* counts signed honest approvals over `slash_factor` from their block's honest median, disputed or not.

## The problem

Protocol 2's lane checked a reading by running accepted blocks again (*anchors*), and spared the check where a block's declared units foretold its time.
A producer chooses the units, and a chain deletes old blocks' data. So on anything like a real virtual machine it failed:

- With uneven units on noisy machines, checks took 36 to 54% of lane time, and 22% on 225 real machines.
- Two anchors could agree on a unit's time by chance. Every shard then got a false forecast, every noisy lane restarted, and the overloaded blocks gave no new anchor. Two seeds in 100 collapsed for good.
- A lane whose probes swung went silent, even on an endless block, so on wasmi lying backers escaped in 6 runs of 9.
- With pruned data every later block was rejected.

## The prototype

It ran each block once, kept a Kalman filter of its bias and scatter against accepted blocks' lengths, and waited where credible reports disagreed.
On noisy 0.5 s blocks checks fell from 60 to 7.6%, and good blocks rejected from 3,472 to none. Its failed options still explain the rules:

| Option | Result |
|---|---|
| A lane's own error and a majority's veto, with no waiting | Checks 16%; 278 slashes in 5 runs with a slowdown that the probe misses |
| Lengths from all approvals, and no bound on the correction | Instant liars shifted estimates 2.6× |
| Everyone counts as company | Those liars made 20% withhold |
| Lone checkers repeat too | Liars took checks to 12% |
| No wait before an objection | 8 slashes in 6 runs with that slowdown |
| No self-test | A wrong executor under overload: 13 slashes in 4 runs |
| No repeats by backers | Checks 0.1%, but ten times as many beyond |
| No bias by shard | Twelve times as many beyond, over an hour |

It left three things open. Its worst headroom in the upgrades was 1.08. Its self-test was only simulated. And its 2 s wait before an objection took `storm-40`'s disputed p99 from 28 to 42 s.

## The self-test

| Option | Why, or why not |
|---|---|
| A vector in the genesis | It would catch an outdated executor, but every upgrade of the chain's machine would need a motion, and 0.2.0's networks have none |
| Run the last good block again | Its data may be gone |
| **A test block built into the executor, with a constant result** | Needs nothing from the network. An outdated executor passes its own test, so a lane that has got no block right since it started holds `invalid` for 8 s, and one that got two accepted blocks wrong passes |

The test block is also **timed** against its own usual length, which makes it a private anchor. That removed the wait: a machine whose test is as usual objects at once, and only
the others, and executors with no test block, wait 2 s. `storm-40` gave 21 s on the planner of the day. The simulator gives the test block a bias of its own, drawn anew with each
change of hardware like the probe's, so it is a second look and no oracle.

## What went wrong on the way

| What was seen | Cause | Mend |
|---|---|---|
| At `jitter` 0.5, 65 honest slashes in one run | The prototype's lane signs after any vain wait | It weighs its scatter against its company's, and under three deviations it passes |
| On the one-order ledger, `modest-upgrade` had an approval 2.2× off within two seeds | The planner now starts all checkers at the logging, so all signed with no company. The first guess, that the test block had missed a change, was wrong: these were not backers' duties | A checker waits for a vouch. The undisputed p99 rose by about 0.5 s |
| `overlong-covered` took 17 s, with 35% in checks | Liars who cover for a block are credible, so every witness waited 8 s and repeated | Against them a sound machine repeats at once while under ten object, and signs 2 s after the opening: 10 s |
| `crowded-lanes` got 272 validators suspected | Each crowded spell looked like new hardware | A run beside other lanes cannot raise the usual probe: 4 |
| Instant approvers stayed credible | They spoil agreement on long blocks, and were judged only where a length was agreed | Everyone is judged on every block whose sample has a majority near its median |
| Liars at 0.68× stayed credible, and dragged estimates by 1.30× | They are within 1.5×, and are half of the approvals under a lying skip list | Credibility goes by lean and error against the median validator's. A block with two camps teaches nothing. The median offset is added back, which took the bias from 1.34 to 1.2 |
| Liars were a dispute's first 300 reports, and so its company | | Only the order's first positions are company there |
| In networks of 10 and 16, a third that swelled its times got 38 good blocks rejected in 1,280 cases | Liars set the lengths, honest trims passed the 4/3 cut-off, and the liars were left as the centre | The cut-off is measured from the plain median: 7. Learned bias alone may not deny a vouch: 0 |
| Most outliers under attack were signed after a vain wait of 2 s | The least sure lanes signed along with the surest | The wait grows to 8 s with a lane's doubt. In the first minute of the noisy ambush, beyond fell from 5 to 0 in 30 seeds. Under instant approvers that minute's undisputed p99 rose from 6 to 10 s |
| An `unfinished` under its depth, refused for good | A dropped repeat fell back on a run that a new bias had shortened | Such a run no longer counts as ended |
| 900 processes at a share of 0.01 used 16.7 cores for lanes, against 10.7 before | Probes are real CPU at any share, and there were up to 30 for a run | Shorter and rarer probes at a low share. With 60 validators: 1.39 cores before, 0.30 after, and 0.69 on protocol 2 |

Tried and dropped:

- A narrower cut-off for trims (1.2, 1.12) made the swelling cases worse: 74 and 115 rejections.
- Teaching the median of credible approvals gained little there (29 against 38), and liars who became the credible set would then teach unchecked.
- Teaching only where most of the sample's seats are within 1.25× changed nothing.
- Discounting steal time beyond a quarter of a run would let a producer hide work. With 40 ms of every 50 stolen, the lane is outvoted and stays out: in 7 real runs only the liar was slashed.

## What is left

A lane cannot tell a forged camp from the true one. If its own run errs toward the forgers, it has company, and signs. Its risk is then that of signing blind: about 4.8 deviations on a noisy machine
that knows its bias, and 3.5 in a network's first seconds, when none does. A second run for every report would mend that, but liars could then double everyone's work. We kept the bound on work.

## Results

Commit `f288642`, on seeds from 950000 that no tuning had seen. `docs/calibration.md` had the upgrades, the attacks and their commands. The aim of no honest slash under attack is met on quiet
machines and **missed on noisy ones**: 2 in 400 runs of the ambush, and 30 in 600 of forging, most in a network's first minute. The aim of one in ten million beyond is missed too: 1.7 in `noisy-upgrade`.
A run on `e61c890`, before the last mends and with a larger budget, had 1.1 there, and 19 slashes in the same noisy attacks on other seeds. So those mends did not reduce slashes, whatever 30 seeds had suggested.

| Scenario | Seeds | Honest slashed; good rejected | Checks, at most | Worst p99: undisputed, disputed |
|---|---|---|---|---|
| `noisy-calm` | 100 | 0; 0 | 6.7% | 3.6 s |
| `realistic` | 100 | 0; 0 | 6.8% | 4.0, 10.4 s |
| `mixed` | 100 | 0; 0 | 2.8% | 3.4, 8.1 s |
| `understated` | 100 | 0; 0 | 1.6% | 3.4, 7.9 s |
| `faulty-machines` | 100 | 0; 0 | 6.1% | 3.4, 8.4 s |
| `crowded-lanes` | 100 | 0; 0 | 4.4% | 4.3, 12.1 s |
| `cold-start-cartel`, pinned | 100 | 0; 0 | 0.8% | 3.4 s |
| `one-checker`, `two-checkers` | 5,000 each | 0; 0 | 9.6% | 26, 31 s |
| `honest-passes` | 5,000 | 0; 0 | 9.5% | 8.1 s |
| A swelling third of 10 or 16 validators, in random weather | 2,660 cases | 0; 2 | | |

Instant approvers leave lanes few lessons, since no long block gets a length. That is why their noisy row has 7 in a million beyond.

On separate machines:

| Run | Result |
|---|---|
| Memory workload, 120 validators on 30 four-core machines, 4 minutes, twice | 240 verdicts, 10 of 10 bad blocks punished, 4 of 4 false objections slashed. Headroom 1.47 and 1.48; checks 2.2 and 2.3% |
| wasmi, 16 two-core machines, with a budget of a twelfth and 1 s to start with | Every verdict right. Four liars backed an underpriced block, and all were slashed. Checks were about 10.5%, so the budget was cut |
| The same with today's budget | 253 verdicts, all right; checks 8.5 to 9.5%. No liar happened to back a block |

# Tosses: a skip list that counts at once

Date: 2027-01-10 · Kind: decision · Crate: ledger · Status: stands

## The problem

When a quarter of the machines fail, a block costs about 62 runs until a skip list names them, and 44 afterwards. [The lanes cannot carry the former](work-that-follows-capacity.md).
A list had to be 20 terms old, which was 14 s in the simulator and 22 to 30 s on real machines. The age is there because liars who know an order can name exactly the honest validators at its front.
So what is needed is randomness that comes quickly, that liars cannot know when the list is fixed, and that gives them few tries.

## Options

Only the last was built. The others' figures are arithmetic, for 1,023 validators. A thousand times the tries cost about nine more runs a block, and the list saves 18.

| Option | Why not |
|---|---|
| A threshold beacon | It is the right tool, but needs a key generation among a thousand at every handover, with its own faults, restores and upgrades |
| Voters check that the named answer no ping | No tries at all. But whoever knows an order and can cut about 80 machines off for two seconds gets a bad block accepted. It also cannot spare the slow |
| The `K` lowest tickets of one draw, where voters refuse a batch that leaves one out | Liars may show or withhold each of theirs, which makes 1.5^K outcomes. At `K` = 19 that is 2,200, for each of some 70 seeds, and costs seven or eight runs a block. It seemed that each later leader would divide those by three. But liars choose when to call, and their ways through later terms shrink only by 5/6 a term. It also lets a liar with a ticket get an honest leader's batch refused |
| A committee from an old order, of which a few may be missing | The dead cannot be told from the censored, so it must allow for a third missing, and the leader picks the subset |
| The same with `f + 1` members and one missing | 343 times the tries, for each that may be missing |
| **The lists and `f + 1` validators are fixed first, and all of their coins are needed** | Any of them can spoil it |

The earlier entry had dismissed the last for that flaw. But a spoilt toss costs nothing that was not lost before, and its safety rests on no timing: `f + 1` validators include an honest one, whatever the network does.
The usual mass failure is a site or a provider going down, with no one attacking.

## What makes it safe

| Detail | What it prevents |
|---|---|
| A coin is a verifiable random function of the call's id, and the outcome is their exclusive or | A leader has no subset or order to choose. Each face hashes its validator, so a copied key cancels nothing |
| A coin is shown only once its call is final | Liars could otherwise let the call be lost, and name other lists for coins that they have seen |
| The seed is the outcome and the height's own beacon, without the running hash | With that hash, each call would let liars search [their whole tree of later terms](windows.md) again, which is up to 75% more tries |
| It lasts 21 terms | By then a list from after the call is old enough, and must not meet orders that its leader knew |
| A handover ends it | A new key could be ground against a known outcome |
| One call in five minutes, and eight in a row | A call shows liars two seeds for each ticket with which they can lead in those terms. That is 21 on average, and 71 in the best stretch of a day. So tosses add 1.5% to the seeds, and 1,023 validators have 33 windows in place of 34 |

`crates/rules/tests/sampling.rs` counts those seeds. The chance of a wrong verdict is at most 4.9 × 10^−5 a day at each of its eleven sizes.

### Two gaps in the first version

Under a toss, liars know their own seeds about ten seconds ahead. So every other input of an order must be out of their hands by then, and two were not.

- **A tester (a model that wrote none of the code) found that a slash moved the windows.** The slashed were moved to the end of the shuffle before it was cut into windows. So liars could get some of their own slashed, and aim a window at any position.
  By the union bound that made up to 9 × 10^−5 a day. The same had been possible before tosses, within a run of lying terms. A window now begins at a fixed position of the whole shuffle, so a slash only takes a liar out of it, which never helps them.
- **The old list of the other walk was counted back from the present,** so liars could pick among several by leaving out their terms' first views. It is now counted back from the call.

## What it gains

The *short outage* is `world-outage` with its cut at 20 s, run for 40 to 45 s. Pairs are simulated p99s in seconds, disputed / undisputed, on one seed that I tuned on.

| Step | The list counts after | p99s |
|---|---|---|
| Before | 13 s | 7.5 / 9.7 |
| A toss for one list | 3 s | 5.8 / 7.1 |
| On a later build and another seed: eight lists | 3.5 s | 6.5 / 6.6 |
| The silent are named at once, without a habit of lateness | 2.5 s for most, and 4 s for all | 6.3 / 5.6 |

The whole `world-outage` was then run on five seeds that I had not tuned on, from 741000. The new build also has [the choice of windows](choosing-windows.md), and that day's changes to crews, the door and the pace. All 230 bad blocks were punished in both.

| Build | Disputed p99s | Undisputed p99s |
|---|---|---|
| `24f34ae4` | 8.8, 10.1, 9.4, 10.2, 8.0 | 10.7, 11.7, 10.1, 10.8, 9.2 |
| `0ddbaa07` | 4.8, 4.6, 4.4, 5.1, 4.7 | 4.7, 6.7, 4.8, 7.5, 4.4 |

**Among 1,023 real validators, the toss alone took the p99s from 33 / 25 to about 23 / 19.5 s.** That is one run each, and the second is from about 270 traced blocks, since the client's records were lost.
A block's first seats fell from 66 to 50 within 10 s of the cut. But the lanes then delivered only about 216 blocks a second, on heights of 0.6 s, and the slowest still had 3 s of work queued. Around the heal, heights took 0.8 to 1.2 s.

With the choice of windows, the next such run had 14.2 / 16.6 s. [A further entry](relief-on-busy-lanes.md) has its account.

## What went wrong, or did not help

- **Each toss lacked those whose seats had come late,** since a name took a silence of 2.5 × `back_limit`. Among 300 on single lanes it took three tosses and 6.2 s to name nine-tenths, and a story failed. Once many are silent, leaders now name every late validator that has not been heard since.
- **One list was too few.** Lists spare each slow machine a part of its share, by naming it in a part of them. With one frozen list the others got their whole share, and their queues grew to 6 s. A call now names eight, and each height's seed picks one.
- **Coins came up to 2 s late on whole nodes.** A node that no client watches puts off checking finalizations. The simulator does not model that, and a test with 45 nodes showed it. A node whose coin is awaited now checks at once.
- **Leaders called again and again while finality was held back,** which would have used up the budget in every hold. I saw that by reading. A toss now counts as spoilt only once some of its coins have come.
- **Holding new blocks at the door until the toss has ended** should have saved 20 runs on each. It gave 6.4 / 7.1 against 5.8 / 6.0, on one seed. The quick lanes ran dry, and the held blocks then came in one burst. [A patch](choosing-windows.patch) has it.
- **At most 130 blocks a height,** so that the first batch after a stall would not take 600 under the old lists, gained 0.6 and 0.8 s on two seeds that have such a stall. That is near the noise, and I did not build a rule for it.
- **Filling the lists' last places** with machines of usual speed changed no p99 by more than 0.3 s, on four seeds.

## What is left

- **A few liars can take the gain away.** Each can spoil one toss, and any lying leader can spend a call. [Short terms](short-terms.md) therefore stay, and begin when no toss has helped within about 2 s. The simulator's censors withhold their coins, but waste no calls.
- **If the leader is among the lost,** the log stands still for 2 s, and the next batch takes 600 blocks under the old lists. Those seeds have undisputed p99s of 7 to 9 s, and the others 5.
- **`third-down` does not gain.** Its disputes wait up to 28 s for the dead, because with exactly a quorum no one can be slashed. Any shorter wait lets liars go whom a restart of that length would have caught, so I left it. Its other disputes take 13 to 15 s, on the slowest of 600 single lanes. The p99s of five new seeds were 14.0, 14.9, 25.8, 29.4 and 30.1 s.

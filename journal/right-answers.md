# Judging verdicts against the truth

Date: 2027-01-06 · Kind: decision · Crate: testnet · Status: stands

Release 0.1.0 printed `promises=held` on runs that rejected hundreds of good blocks, because P1 to P6 say only that a
verdict follows from its reports. P7 says that it is right. I wrote the audit and the checker from P7's words before
the new rules existed, and wrote none of those rules. All figures are from `lattice sweep`, on 900 validators unless stated.

## The old rules, as the new audit sees them

Commit 63e5d0a: the ledger and simulator of 0.1.0, with P7. Seeds 5000 to 5029, and 5000 to 6999 for `overlong-covered`.

| Scenario | Seeds that break P7 | That break P5 | Good rejected | Of those, excused | Bad accepted | Longest wait, s |
|---|---|---|---|---|---|---|
| `overlong-third-down` | 20 | | 0 | | 26 of 120 | 35.1 |
| `overlong-covered` | 4 | | 0 | | 4 of 2,000 | 30.1 |
| `objector-flood` | 30 | | 5,957 | 811 | | 50.5 |
| `objector-third` | 30 | | 14,778 | 2,886 | | 42.8 |
| `silent-objectors` | 30 | | 56,362 | 7,973 | | 49.6 |
| `wild-approvals` | 0 | | 3,973 | 3,973 | | 45.1 |
| `silent-censors` | 9 | 3 | 1,002 | 0 | | 208.0 |
| `runaway-flood` | 0 | 30 | 0 | | 0 | 99.4 |
| `overload --validators 200` | 0 | 30 | 0 | | 0 | 104.1 |
| `outage-backlog` | 0 | | 0 | | 0 | 59.1, from the heal |

I expected `wild-approvals` to break P7. It does not: 299 liars and 20 down are 319, past the budget. The audit keeps to
the promise's words, so that scenario is judged by `good_rejected`.

## The new rules

Commit 02db331, on seeds 7000 to 7029 (to 8999 for `overlong-covered`), which nobody had tuned on. No seed broke a promise,
and no bad block was accepted.

| Scenario | Good rejected | False objections unslashed | Longest wait, s |
|---|---|---|---|
| `overlong-third-down` | 0 | | 36.6 |
| `overlong-covered` | 0 | | 13.5 |
| `objector-flood` | 0 | 0 of 1,170 | 27.3 |
| `objector-third` | 0 | 0 of 8,970 | 44.2 |
| `silent-objectors` | 6,844, each forced by another liar | 6,844 of 8,970 | 51.4 |
| `wild-approvals` | 0 | | 20.9 |
| `silent-censors` | 0 | | 28.8 |
| `runaway-flood` | 0 | | 43.2 |
| `overload --validators 200` | 0 | | 45.2 |
| `outage-backlog` | 0 | | 43.1, from the heal |

Bad blocks punished in the older scenarios, on seeds 5000 to 5029 (six seeds of `upgrade-wave`). The old figures had the
advantage of batches without a limit.

| Scenario | Bad blocks | 63e5d0a | 02db331 |
|---|---|---|---|
| `overload` | 3,990 | 2,913 | 3,305 |
| `third-down` | 690 | 414 | 443 |
| `silent-third` | 570 | 567 | 570 |
| `chaos` | 1,230 | 1,230 | 1,228 |
| `small-third-down` | 90 | 77 | 76 |
| `small-silent-third` | 120 | 1 | 0 |
| The other twelve | 13,734 | all | all |

The two in `chaos` are runaway blocks in the backlog of seed 5027, whose disputes got about 430 reports. At 3d9512a the
same seeds punish all 1,230. The two small scenarios turn on when the dead return, and 30 seeds cannot tell: on 400 seeds
they punish 1,013 and 14 at 63e5d0a, and 1,020 and 19 at 3d9512a.

After a separate review of the rules I ran the table again at 3e28d1e, on seeds from 9000. It held, with 43.5 s from the heal
in `outage-backlog`. The review's mends have a price where most of the network is on the bench or opening disputes:
`overload --validators 200` punishes 1,689 of 3,990 where it punished 2,362 (0.1.0: 886), `runaway-flood` 276 of 12,000
where it punished 597 (142), and the last silent objectors are spent in the third minute instead of the second.

## What the words left open

| Question | Options | Choice |
|---|---|---|
| Who is a liar when any backer lies, as in `storm`? | Whoever has ever lied; or whoever lied about a block that is open at the same time | The second. `storm` has 117 bad blocks with 3 to 5 lying backers each, so by the first P7 would stop applying in mid-run |
| Does an outage put a block past the budget? | Yes, since over a third are missing; or only time with a quorum counts | The second: an outage may delay a verdict but not change it. It is why the long outages below show as breaches |
| One rejection per liar, when several objected | Blame the first; or match rejections to liars | A matching. Blaming the first can call a run broken that a different choice excuses |
| Is a rejection forced if the dispute closed early? | Demand the whole window; or only count per liar | Only count. The audit would need the ledger's closing rule, and it must share no logic with it |
| Times by the reference machine | The run's measured shift; or the stated 1.7-fold | I built the first. A 30 s median hid the first 10 s of a lie from the start, so the audit called rightful rejections wrong. Lies from the start now get the stated bound, and nothing else does |
| The sampling bound | Never excuse; or excuse where the bound is weak | Excuse below 22 checkers if someone covers up. With 8, a third passes one bad block in 256 by right |

## What the neighbours found

The ten rows above are what the rules were tuned on, so I also ran about 40 other mixes on 6 seeds each: other block lengths,
faults on the fastest third, objectors who also censor, longer outages. On the first new rules (640296c) nine of the ten
rows passed, and these did not:

| Input | Result | Cause | After the mend (4903dc7) |
|---|---|---|---|
| A third backs 200 blocks a minute of 1.5 s | 1,317 good rejected | They filled the queue, and nobody was benched | 0 |
| The same with runaways, and covering for them | 292 good rejected, 1,195 honest benched | Liars answer first, so honest openers looked unconfirmed | 0 and 0 |
| Silent objectors who censor | 81 rejected that no liar forced | Blocks expired undisputed | 0 |
| The fastest third misreports from 60 s | Estimates 1.32 times too high, 19 rejected | A liar could get its own first probe refuted, and the reference jumped to the median of the rest | 1.02, 0 |
| `spread-100`, 30 seeds | 349 good rejected | The queue counted seats, not their cost, and the reference had moved | 0, at 02db331 |

The fourth came from a unit test that had begun to fail by 1.13 against 1.1, on 60 validators. It would have been easy
to take for noise. The same fault moved the reference 1.7-fold in `runaway-flood`.

Two inputs stayed wrong at 4903dc7:

- **A backlog beyond the lanes.** After 120 s without a quorum and with the fastest third down, 441 good blocks were
  rejected in 6 runs; after 300 s with everyone back, 1,013. Release 0.1.0 accepted them all, but took 73 s and 79 s. P5 and
  P7 cannot both hold past some backlog, and the rules put P5 first.
- **Censors who also stall.** See the next section.

## A faster pace helped the censors

Terms went from 8 views to 4 for `silent-censors`, which then passed with a longest wait of 36 s. But the simulator's censors kept
the honest pace. Once heights came every 450 ms an honest term lasted 1.8 s, and a censor could still hold its own until
the 4.5 s timeout: 56% of the time for a third of the terms. I made a lagging leader slow its heights, so that `censor` with
`lag` expresses this and needs no new key.

| `silent-censors`, the cartel lagging | Longest term | Seeds | Good rejected | Longest wait, s |
|---|---|---|---|---|
| Not at all | 1.8 s | 30 | 0 | 24.6 |
| By 1.2 s, before I modelled the term's timeout | 7.5 s | 18 | 4,428 | 56.9 |
| By 1.2 s | 4.5 s | 18 | 34, on 2 seeds | 55.0 |
| By 1.2 s, with a shorter timeout | 3.3 s | 30 | 0 | 44.2 |

That mix is the scenario `stalling-censors`. At 3d9512a it broke P7 on 3 of 30 seeds, with 81 rejections. The timeout is now
3.3 s, and at 9e701ee those seeds and 60 new ones have no rejection and a longest wait of 45.5 s.

## The simulator's speed

I expected to have to make it faster for thousands of seeds, but a calm seed took 0.4 s with no function above 17%. The cost
was in floods: `runaway-flood` took 54 s a seed, 90% of it in one fold, and 5 s once scheduling had left the ledger. Haste and the
450 ms pace then doubled the work. Not copying agendas, and not building the leader's pool when no haste is possible, took
`objector-third` from 6.7 s to 4.1 s and `runaway-flood` from 11.4 s to 8.5 s. What is left is each validator's walk over the
open blocks, which a real node does too.

## One liar or two

The test network's liar and the fault simulation's shared three things: a rival proposal, a second report and a vote on
anything. Those are now the crate `liar`. The rest differs on purpose. One follows a scenario, to the microsecond, so that the
audit can tell a lie from a measurement; the other draws tricks at random and holds its gang's keys.

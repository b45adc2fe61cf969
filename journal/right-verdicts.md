# The right verdict whatever a third does

Date: 2027-01-06 · Kind: decision · Crate: ledger · Status: stands

## Problem

Inside the fault budget, commit `8a24b84` rejected hundreds of good blocks and accepted overlong ones, while its audit
printed `promises=held`. P1 to P6 say who may be slashed and that verdicts agree, not that they are true. We added P7
and audited it. Every figure here is from the simulator, with 900 validators unless stated.

The causes were four:

- R4 accepted when `high` was under 6 s. With exactly 600 up, a 4 s block passed, and a third could reject a good one by
  approving it with absurd times.
- An approval above `overrun` counted toward the margin, so the sampling bound did not cover a 6 s block.
- One objector could open any number of disputes before the first verdict benched it, and `no-quorum` benched no one.
- Age opened disputes, so silence and censorship turned routine work into twenty times as much.

## The prototype

A throw-away patch against `8a24b84` tried the rules first. Before → after, on three seeds unless stated: counts are sums,
and times the worst seed's p99 in seconds.

| Scenario | Good rejected | Bad accepted | Dispute wait | From submission |
|---|---|---|---|---|
| `objector-flood` | 580 → 0 | | 35 → 25 | 47 → 35 |
| `objector-third` | 1,148 → 0 | | 35 → 28 | 39 → 31 |
| `wild-approvals` | 400 → 0 | | 24 → 5.7 | 36 → 8.7 |
| `silent-censors`, 30 seeds | 248 → 18 | | | |
| `overlong-third-down` | 0 | 1 → 0 | 25 → 15 | 33 → 18 |
| `overlong-covered`, 500 seeds | 0 | 3 → 0 | 18 → 9.2 | 28 → 12 |
| `runaway-flood` | 0 | 0 | 35 → 35 | 95 → 51 |
| `mixed` | 0 | 0 | 8.6 → 5.8 | 20 → 9.5 |
| `steady` | 0 | 0 | 3.0 → 5.4 | 12 → 9.1 |
| `storm-40` (14 → 0 escape) | 0 | 0 | 20 → 20 | 51 → 24 |
| `peak-failure` | 0 | 0 | 13 → 16 | 24 → 19 |
| `third-down` (26 → 29 escape) | 0 | 0 | 25 → 18 | 33 → 23 |
| `silent-third`, 20 seeds (1 → 3 escape) | 0 | 0 | 35 → 28 | 50 → 51 |

What it taught, mostly by failing:

- Opening a dispute at 1, 4 or 16 `unfinished` reports gave `mixed` the same p99, so one is enough.
- Benching whoever a majority contradicts by 1.5× left no free dispute among blocks of 0.5 to 15 s. When those who claim too
  much could delay a dispute's closing, 82 good blocks were rejected.
- Openers who are left out of draws must count as absent in the silence weight.
- Rejecting at once what cannot be admitted lost 465 good blocks in `chaos`. Logging at once and queueing lost none.
- Redrawing checkers impatiently collapsed the network: 18,275 rejected on 12 seeds. Putting disputes before routine work
  raised the undisputed p99 to 20 s and more.
- Objectors who also stay silent still cost 731 good blocks. Refusing objections under load ended that, but a seated
  checker's objection must always count.
- Backers who claim exactly 1 s cancel a shallower depth: `storm-40` then had 5 escapes.
- A flood of 2.5 s blocks jammed the lanes, and 25 good blocks were rejected ([floods.md](floods.md)).

## Where we went beyond it

- **An opener is cleared only if borne out.** That bounds silent objectors at one rejection each. Such an opener may be
  honest, so it weighs in S3 like the absent. The jury is its fellow checkers, because witnesses who lie answer first.
- **A dispute is not closed early against a block that missing reports could save.** Protocol 1 gave up on the silent
  for every purpose, which is what censors used. We first waited to the end, and the fault simulation then broke P5 on
  slow logs, so the wait for the silent ends at a block age of 40 s.
- **The 1.5× rule benches a backer only if the block is also over `back_limit`.** Otherwise noise would bench the honest
  backer of a good block, and the rule is not needed there: the accuser is benched.
- **Terms are half as long.** We had hoped that the ledger alone could beat censors, with deadlines that do not run out
  under too few leaders. But P5 caps a block's life, and a block needs two or three honest terms. With a third of
  leaders censoring, nine terms of 5.2 s hold at most one honest with probability 10^−3; nineteen of 2.6 s hold at most
  two with 6 × 10^−7.
- **A lapsed seat replaces every check for "benched" in admission.** One rule covers openers and the benched.

## Result

`lattice sweep`, 30 seeds that no tuning had seen (from 7000; protocol 1 from 5000), on commit `f5b7774`. Counts are sums.

| Scenario | Protocol 1 | Now |
|---|---|---|
| `overlong-third-down` | 26 of 120 accepted | None |
| `overlong-covered` | 3 accepted on the prototype's 500 seeds | None on 2,000 |
| `objector-flood` | 5,957 good blocks rejected | None; 1,170 of 1,170 objections slashed |
| `objector-third` | 14,778 | None; 8,970 of 8,970 |
| `silent-objectors` | 56,362 | 6,863 for 8,970 objectors, each forced by a different one |
| `wild-approvals` | 3,973 | None |
| `silent-censors` | 1,002, and a wait of 208 s | None, and 24 s |
| `runaway-flood`; `overload --validators 200` | Waits of 99 s; 104 s | 43 s; 44 s |
| `outage-backlog` | 59 s after the heal | 43 s, none rejected |

## What an independent review found

An independent review, by a model that wrote none of the rules, attacked them. All ten findings were real.

| Finding | Mended by |
|---|---|
| A draw's seed held the slot, which a producer picks. A leader knows its beacons in advance, so the two could grind 2^32 slots and have liars alone accept a block. Protocol 1 had this too: we had left out the block's content and overlooked its slot | The seed has the draw's number within its shard and height, and all earlier beacons |
| A dispute closed once slashes were certain, though the bench was not: a 2.4 s block with a third claiming 1.5 s cost no one | It stays open while it would be free and reports are awaited |
| Twenty flooding shards had 250 of the other shards' 600 blocks rejected | Shards take turns: 0 |
| A third that stalls, but answers just before it would be missed, had 150 to 190 of 1,200 good blocks rejected | [queue.md](queue.md#a-third-that-stalls); it remains with heavy traffic |
| Liars who objected together made honest checkers look unneeded, and cleared their own opener 17 or 18 times | Checkers go first until most seats are against the block: 0 in 6 runs |
| A leader that knew its next seed could have just the honest checkers left out, as openers (3 tries of 140) or as absent (7 of 7), and liars then accepted a bad block. S3 had assumed that who is left out is independent of the seed | For 48 heights they get lapsed seats and are not skipped. Just after a third has crashed, a block therefore takes twice the checks for 31 s longer: with heavy blocks the p99 went from 16 to 23 s |
| Floods of 1 s blocks, on which half vouch, drew backers without end, and made up to 174 honest validators absent | At most 160 backers; only the first round can be missed: 21 |
| Our own mend for stalling let passes be counted by who answered first, and rejected 22 good blocks | Rejection needs a prefix, with awaited seats counting for the block |
| Liars who stalled and then answered together were most of a block's reports, and moved honest trims: 59 and 73 good blocks rejected | Trims learn only where five in six seats reported: 0 |
| Censors who drop half of the honest made them absent until their back-off was minutes, and then went silent: 838 of 60,000 good blocks rejected | One that has answered since its return waits 5 s: 2 rejected. With 20 s it was 14. A flat 20 s gave 0, but plain withholders would then never be out for 48 heights, and would double the checks for good; we did not measure that |

The lapsed seats also cost punishments past the lanes' ceiling. On 30 seeds, `runaway-flood` fell from 463 to 276 and
`overload --validators 200` from 2,063 to 1,692, against 142 and 886 in protocol 1. Small networks run out of checkers more often
just after a crash, and dispute good blocks that they then accept.

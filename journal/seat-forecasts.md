# The wait for an undisputed block

Date: 2027-01-06 · Kind: decision · Crate: planner · Status: replaced

Simulated p99 from submission, over two seeds, with heights of 450 ms unless it says otherwise.

## Where the time went

The slowest 2% of `mixed` are blocks near 0.8 s. They spent 1.6 s in backing, 2.2 s in checking, and about 0.7 s reaching the log and
becoming final. Checking waits for the 32nd of 34 machines, which is twice as slow as the median. After a crash the slowest spent 5.7
to 7.2 s in checking: a round, 3 s of patience, and often that again.

## What was built

The ledger knows each holder's ratio and other seats, and the block's length, so it forecasts each seat. While the lanes have slack:

1. A checker that misses its forecast is *quiet* until it next answers, and is made up for at once on every block. Knowing who is gone
   beats knowing the rate, since a draw can then go on exactly until the living would suffice.
2. A first round looks ahead in its draw, and takes as many more seats as pay for themselves at 10 ms each.
3. The first backers are drawn without the slow and the quiet.

| | `mixed` | Reports a block | `peak-failure` | `third-down` |
|---|---|---|---|---|
| 8a939d0 | 4.43 s | 37.7 | 8.10 s | 9.90 s |
| 1, and quiet backers skipped | 4.35 s | 37.8 | 5.23 s | 5.95 s |
| and 2 | 4.13 s | 39.0 | 4.95 s | 6.00 s |
| **and slow backers skipped** | 3.90 s | 38.7 | 5.28 s | 5.60 s |
| 5 ms a seat, and up to 50 more | 3.90 s | 39.2 | 5.30 s | 6.03 s |

Heights then went to 600 ms, for the CPU. On ea9361e, over four seeds:

| Scenario | p99 | Aim | Backing, checking in the slowest 2% | Reports a block |
|---|---|---|---|---|
| `mixed` | 4.06 s | 3.5 s | 1.3 s, 2.0 s | 39.9 |
| `cut-cable` | 4.03 s | 5 s | 1.3 s, 2.0 s | 40.0 |
| `peak-failure` | 5.69 s | 6 s | 2.3 s, 2.8 s | 44.6 |
| `third-down` | 6.69 s | 6 s | 1.7 s, 4.9 s | 51.3 |
| `silent-third` | 11.03 s | 6 s | 6.3 s, 4.2 s | 50.5 |
| `cartel-flood`, good blocks | 4.86 s | 8 s | 2.3 s, 1.8 s | 42.3 |

## Why three aims are missed

- `mixed`: a 0.8 s block takes two heights to be backed and three to be checked. Checking in two needs the margin from the fastest
  60%, where a seat gains only a fifth of an approval.
- `third-down`: for the 48 heights before the dead are skipped, a block takes about 80 runs from 600 lanes, and the slow ones queue.
- `silent-third`: its censors hold up each of a block's steps for a whole term, and two or three terms in a row are common. No draw helps.

## What failed or was not built

- Spending nothing on speed once more than a third are quiet or suspects, to stop false alarms from feeding themselves: `third-down`
  went from about 7 s to 9.8 s.
- Enlarging first rounds during storms. `storm-40` punished 583 of 588, where 44857c2 punished all, so more than three open disputes now suspend it.
- Drawing checkers together with backers would save 1.3 s. But a cartel would see the checkers before it staked a vouch.
- Forecasts for backers from the first vouch. A liar's 100 ms would make the honest overdue at once, and draw it more seats.

## Forecasts in a flood of objections

`objector-flood` with 900 processes had held before there were forecasts. With them it **broke P7**: 266 good blocks rejected on five
8-core machines (`ca8a97e`), and 37 wrong verdicts on one of 32 cores (`0662af9`). No simulation showed it, not even with heights of 1.5 s.

The run had made 177 executions a block, which is the cap of 150 checkers in haste and the disputes' share. Forecasts count only
seats, so 25 open disputes left the lanes looking idle. Most seats then missed their forecasts, and were replaced at once.

A first guess, that batches were too small, did not mend it. Now the lanes have no slack, and no one becomes quiet or late, while more than 3
disputes are open. We changed both at once, and ran it once (`97d22a9`): none rejected, 94 executions a block, and 14.0 protocol cores for 19.2.
Stallers can use the pause only by keeping four disputes open, and each benches one of them.

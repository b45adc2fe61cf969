# Release 0.3.0: what it was measured on, and what still fails

Date: 2027-01-07 · Kind: measurement · Crate: testnet · Status: stands

The product is that of `569fc2e`. `979241d`, half an hour older, had the same sweeps on other seeds, and is named where it differs. [Earlier sweeps](final-sweeps-protocol-3.md) are of older code.

## Random scenarios and fault seeds

All 3,000 untuned random scenarios held, on each of the two commits.

Of 4,500 new fault seeds from 910000, 4,499 passed. Half of the seeds lose or copy signing records. None forked, lost a verdict or gave a wrong one. Seed 913751, four validators with a slow log and a liar, missed the deadline for recovery.
On `979241d` three of 4,500 missed P5. Two led to mends (`08fa8b7`, `841251c`), and 900613 combines more faults than the envelope covers.

## The scenarios that protocol 2 got wrong

| 30 new seeds of | Good blocks rejected | Longest wait with a quorum |
|---|---|---|
| `slow-heights`, at heights of 4.5 s | 0 of 28,020 | 26 s |
| `flapping-mute` | 0 of 36,000 | 27 s |
| `boasters` | 0 of 36,000 | 27 s |
| `fast-third-down` | 0 of 3,600 | 18 s |
| `shaded-outage` | 0 of 3,600 | 20 s |
| `hot-shards` | 0 of 25,200 | 9 s |
| `withheld-data` | 0, and no honest validator benched | 34 s |
| `objectors-2000` | 2,150 of 36,000, all forced by P3 | 55 s |

## Against 0.2.0

Every scenario that both have ran on the same 8 or 30 seeds (`upgrade-wave` on 4). No promise broke on 0.3.0, and no honest validator was slashed. Pairs are 0.2.0 → 0.3.0.

| Scenario | Better | Worse |
|---|---|---|
| `third-down` | Disputed p99 29.4 → 12.4 s | Punished 418 → 376 of 690, since the dead are not waited for. `small-third-down`: 18 → 9 of 24 |
| `silent-third` | 20.6 → 13.9 s | One backer of 570 escaped |
| `cheap-storm` | 7.2 → 5.9 s | |
| `storm-40`, `peak-failure` | Undisputed 5.8 → 4.4 s, and 8.0 → 5.5 s | Disputed waits hardly moved: 18.4 → 17.7 s, and 16.5 → 16.0 s |
| `storm-four-lanes` | | 8.4 → 9.4 s |
| `runaway-flood` | Punished 116 → 258 of 3,200 | 416 honest openers benched |
| `cartel-flood` | Punished 266 → 326 | Six escaped, and the longest wait went from 19 to 56 s. A refusal takes a margin of 33 |
| `silent-objectors` | Forced rejections 6,473 → 5,461 | |
| `objector-third` | | Forced rejections 0 → 5 of 8,970 objections (none on `979241d`'s seeds) |
| `outage-backlog` | Disputed p99 93 → 65 s, with the outage | Longest wait with a quorum 43 → 48 s |
| `small-bad-links` | | Punished 48 → 34. Thirteen were refused before a liar backed them, and one escaped |

The manual had said that blocks of 2.0 s keep the minute. On eight seeds of four minutes they take 95 s, as the slowest lane's limit of 1.7 s predicts. The scenario of the old figure was not kept.

## Honest machines

The manual has `979241d`'s figures. The lane is the same in both commits. On seeds from 4100000, the upgrades again slashed no one in 4,000 runs (headroom 1.28).
Forging slashed one honest validator in 1,000 runs, and the attack with false hints slashed one in 18 of 200.

We tried letting an unsure lane never sign on time alone while a camp could slash it. Slashes went from 3 to 2 of 40 runs, and two-thirds of the blocks were late.

## Not mended

- P6 under forging, as above.
- P5 against censors at the envelope's heaviest load ([the review](protocol-3-review.md)).
- One shard at twice its places' rate on a slow log ([real nodes](real-node-faults-protocol-3.md)).

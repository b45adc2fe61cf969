# The floor of a dispute's wait

Date: 2027-01-10 · Kind: measurement · Crate: testnet · Status: stands

## The bound

A slash takes runs on `q` different machines. Take `k` disputes that were submitted in a row. If all end within `W`, their runs lie between the first submission and `W` after the last.
A machine can give at most one report to each, only as many as its lanes have time for, and none whose run alone exceeds `W`. Those counts must add up to `k × q`.
The *floor* is the least `W` for which that holds in every row, with 1% of the disputes let off. `crates/testnet/src/floor.rs` computes it for a run's own submissions and machines.

It gives the log no time and the lanes no other work, and leaves out noise. Where fewer than `q` can run a block, it asks for all of those. *Beside seats* also takes an equal share of the routine work from each machine.
That is a yardstick and no bound, since a plan can move seats. The log adds about 1.4 s to either.

## The figures

They are simulated p99s in seconds, disputed / undisputed: the median of five seeds from 424200, on which nothing was tuned. Before is `dc8de845`, and after is `5c762725`. No good block was rejected.

| Scenario | Before | After | Goal | Floor | Beside seats | Punished before, and after |
|---|---|---|---|---|---|---|
| `world-calm` | Not run | 3.1 / 2.3 | 4.5 / 2.3 | 1.3 | 1.3 | After, all 40 |
| `world-storm` | Not run | 3.6 / 2.3 | 5 / 2.5 | 1.4 | 1.4 | After, all 200 |
| `world-third` | 9.9 / 41.5 | 4.9 / 3.9 | 7 / 7 | 1.3 | 1.3 | 11 and 26, of 150 |
| `large-peak` | 24.8 / 11.1 | 16.4 / 10.2 | 13 / 9 | 9.4 | 9.4 | 265 and 264, of 265 |
| `large-site-cut` | 19.5 / 10.3 | 13.0 / 9.4 | 12 / 9 | 8.7 | 8.7 | All 265 |
| `third-down` | 28.7 / 5.4 | 28.4 / 5.9 | 8 / 5 | 7.9 | 11.5 | 56 and 57, of 115 |
| `silent-third` | 11.4 / 5.8 | 11.8 / 5.0 | 10 / 6 | 5.7 | 7.7 | All 95 |
| `storm-40` | 17.7 / 3.9 | 16.8 / 3.9 | 13 / 4 | 7.5 | 9.4 | All 735 |
| `silent-objectors` | 194 / 5.5 | 181 / 5.0 | 170 / 5 | 141 | 185 | It has no bad blocks |
| `peak-failure` | 10.9 / 4.4 | 10.1 / 4.2 | | 5.5 | 6.5 | 393 and 394, of 395 |
| `realistic` | 5.2 / 3.1 | 5.8 / 3.0 | | 3.2 | 3.4 | All 120 |

Only the three `world` rows meet their disputed goals. Single lanes gained little, and `realistic` is 0.6 s slower, for which we have not found the cause. The one block that `large-peak` missed was never backed.

## Real processes

We ran `peak-failure` among 900 processes on an idle 32-vCPU AMD EPYC, cut to 60 s: lies from 8 s, and the fifth dead from 25 s on. The seed was 424201, and the CPU share 0.01. The two commits alternated, old first.

| Commit | Disputed p99 | Disputed median | Undisputed p99 | CPU beside the lanes, cores |
|---|---|---|---|---|
| `dc8de845` | 20.9, 16.4, 17.3 | 12.3, 10.0, 10.1 | 12.5, 9.6, 8.7 | 20.6 to 21.1 |
| `5c762725` | 19.5, 19.2, 21.1 | 10.8, 9.5, 9.8 | 10.6, 9.4, 10.2 | 21.6 to 21.8 |

**There is no gain,** and the median p99 is 2 s worse, inside the old range. Every run punished all 18 bad blocks. These waits cannot be compared with the whole scenario's, since the crash comes soon after the start and is over half of the run.
We ran neither the whole scenario nor `realistic`.

## `third-down` cannot take 8 s

Its floor is 7.9 s before the log has taken any time, since each dispute needs the slowest machine that is up. The other 20 s are D3's wait for the dead, in the disputes just after the crash.
With 600 up, three of them lying backers, nobody can be slashed unless one of the dead returns. A third that has crashed and one that is paused for `T` leave the same log until `T`.
So a rule that punishes the backers after such a pause must wait for `T` after a crash too, and a verdict's slash list cannot be added later (P2).

A roll call with an early end (`the-floor-of-a-dispute-roll-call.patch`) makes `T` a few seconds. The study's like design punished 52 where 0.6.0 punished 56. The figures of this patch were lost. We keep the wait, since punishing comes before speed.

## `silent-objectors` cannot keep the minute on single lanes

| Lanes each | Disputed p99 | Longest, in the worst seed | Floor | Seeds that broke P5 |
|---|---|---|---|---|
| 1 | 181 | 194 | 141 | All 5 |
| 2 | 66.9 | 73.4 | 48.1 | All 3 |
| 3 | 33.7 | 36.3 | 18.0 | None of 3 |
| 4 | 15.4 | 18.2 | 3.7 | None of 3 |

So no plan keeps the minute on one lane, and ours needs three. On two a perfect plan might.

## Two other questions

**Why does `world-third` punish so few?** Every bad block that went unpunished was unbacked: 139 before and 124 after. Only the lying third vouches for them, and it must reach a margin of 3 at the front of the order.
By arithmetic that happens for about one block in ten, or more with a skip list. Otherwise its scripted liars stake nothing, and from 45 s on they withhold. So there is nobody to punish.

**`outage-backlog`** had one late seed among 32 from 7000, at 63.2 s. None is late now, and the longest is 45.5 s. `654e75f8` was written for it: the slowest lanes always had overdue seats, which held up a dispute's last reports.

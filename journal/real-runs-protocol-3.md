# Protocol 3 on 900 real processes

Date: 2027-01-06 · Kind: measurement · Crate: testnet · Status: stands

The simulator says that protocol 3 halves the wait. These runs ask whether that holds for real processes on one host, where
all 900 share 32 vCPUs and each checks every signature. [The manual](../docs/performance.md) has the summary.

## Method

Each series had a fresh virtual AMD EPYC with 32 vCPUs that ran nothing else, and a `cargo build --release`. Each run was

```sh
lattice run SCENARIO --duration D --seed N --cpu-share 0.01 --out DIR
```

The seeds are new, and every scenario is shortened to fit the time that we had. Waits are p50 / p99 in seconds, by the client's
clock. With fewer than 100 disputes, a disputed p99 is the longest wait.

## `626e7df` (0.2.0) against `569fc2e` (0.3.0)

The two alternated, old first, with the same seed in each pair, on a host without IFMA. `peak-failure` ran for 70 s with its crash
moved from 90 to 40 s, and `cheap-storm` for 50 s with its objections moved from 60 to 35 s. Other tenants took 10.7% and 5.7%
of the CPU in the first pair, which favours the new code, 1.3% and 0.7% in that of seed 9450, and at most 0.4% afterwards.

In all twelve runs P1 to P7 held and every block got its verdict. No good block was rejected, no bad block was accepted, no honest
validator objected to a good block, and every false objector was slashed.

| Scenario, seed | Code | Disputes | Disputed | From the opening | Undisputed | Its longest | Punished | Checks | Cores, protocol + lanes | MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak-failure`, 9440 | Old | 23 | 22.8 / 35.6 | 12.0 / 27.6 | 13.0 / 19.5 | 20.3 | 20 of 20 | 4.3% | 17.2 + 5.7 | 45.1 |
| | New | 24 | 15.1 / 27.3 | 9.2 / 22.0 | 6.2 / 13.8 | 14.6 | 20 of 20 | 3.9% | 19.4 + 4.5 | 45.5 |
| 9441 | Old | 24 | 10.3 / 25.4 | 5.6 / 20.1 | 4.9 / 11.5 | 17.3 | 20 of 20 | 4.9% | 16.9 + 5.4 | 44.1 |
| | New | 24 | 11.7 / 24.7 | 7.7 / 20.9 | 4.1 / 11.9 | 13.9 | 20 of 20 | 1.7% | 20.1 + 4.4 | 42.4 |
| 9442 | Old | 24 | 10.5 / 25.1 | 5.1 / 21.0 | 4.7 / 11.2 | 12.1 | 20 of 20 | 5.0% | 17.3 + 5.5 | 43.6 |
| | New | 24 | 10.9 / 20.1 | 5.7 / 16.8 | 4.3 / 10.2 | 12.6 | 20 of 20 | 1.7% | 19.6 + 4.4 | 43.7 |
| `cheap-storm`, 9450 | Old | 56 | 21.3 / 30.5 | 12.0 / 20.1 | 3.9 / 17.1 | 17.7 | 30 of 30 | 23.5% | 18.7 + 5.3 | 46.8 |
| | New | 52 | 14.3 / 20.0 | 5.6 / 11.4 | 5.1 / 16.3 | 17.6 | 30 of 30 | 9.9% | 22.0 + 3.8 | 51.7 |
| 9451 | Old | 57 | 21.9 / 31.4 | 12.7 / 19.2 | 3.3 / 15.9 | 16.2 | 30 of 30 | 22.3% | 17.9 + 5.3 | 45.0 |
| | New | 55 | 19.2 / 28.1 | 6.5 / 15.4 | 3.5 / 17.7 | 18.8 | 29 of 30 | 11.0% | 21.5 + 4.2 | 53.4 |
| 9452 | Old | 58 | 21.2 / 31.9 | 12.7 / 20.7 | 3.6 / 15.5 | 16.7 | 30 of 30 | 22.7% | 18.6 + 5.4 | 46.7 |
| | New | 51 | 14.0 / 19.6 | 4.3 / 9.0 | 3.5 / 15.0 | 15.8 | 28 of 30 | 9.7% | 21.6 + 3.9 | 50.6 |

- The median disputed p99 went from 25.4 to 24.7 s in `peak-failure` (target 12), which is within the seeds' range, and from 31.4 to
  20.0 s in `cheap-storm` (target 8). [The host's CPU](cpu-of-a-shared-host.md) cannot carry the second target.
- The undisputed p99 did not improve: 11.5 to 11.9 s, and 15.9 to 16.3 s (targets 6).
- In `peak-failure` the median dispute got slower in both undisturbed pairs.
- The three unpunished blocks were rejected as `refused`, each with a `bad-producer` alarm, and had no backer to slash: shard 15 slot 7
  of seed 9451 after 12 s, and slot 8 of shards 0 and 1 of seed 9452 after 15 and 14 s.
- We did not repeat the comparison with `8a24b84`, or run `storm-40`, or make a contended host on purpose.

## `979241d`, before the last mends

It lacks four small mends of the planner, the closing of disputes and log time, so these runs are not of the release's code.
The host had no IFMA, and other tenants took at most 0.7%. P1 to P7 held in every run, every block got its verdict, no bad block
was accepted, and no honest validator objected to a good block.

| | `mixed` | `realistic` | `objector-flood` | `outage-backlog` |
|---|---|---|---|---|
| Duration, seed | 120 s, 9411 | 120 s, 9413 | 120 s, 9412 | 200 s, 9410 |
| Blocks, disputed | 800, 10 | 800, 10 | 800, 39 | 1,334, 9 |
| Disputed, from submission | 5.6 / 7.3 | 8.4 / 9.6 | 31.4 / 48.5 | 58.3 / 70.8 |
| From the opening | 2.5 / 4.0 | 3.4 / 5.5 | 23.5 / 34.1 | 10.3 / 28.1 |
| Undisputed | 2.9 / 4.6 | 4.4 / 8.2 | 5.7 / 32.3 | 32.0 / 67.8 |
| Longest with a quorum | 7.3 | 10.3 | 48.5 | 56.6 |
| Bad blocks punished | 8 of 8 | 8 of 8 | None sent | 0 of 9 |
| Good blocks rejected | 0 | 0 | **6** | 0 |
| False objectors slashed | 2 of 2 | 2 of 2 | **33 of 39** | None |
| Alarms | None | None | 5 `no-quorum`, 1 `inconclusive` | 9 `inconclusive` |
| Checks, of lane time | 1.1% | 1.7% | 3.1% | 5.0% |
| Cores, protocol + lanes | 19.9 + 2.8 | 19.5 + 4.4 | 21.9 + 3.3 | 14.0 + 3.2 |
| Largest process, MiB | 32.5 | 101.7 | 60.2 | 50.6 |

- `objector-flood` is worse than on `ac3ee6a` below, which rejected none. With one run of each, on different seeds, we cannot say whether
  the code or chance did that, and we have not traced it. All six blocks were of slot 6, and waited 44 to 48 s. Those of shards
  12, 13, 21, 27 and 28 closed without a quorum, with 594, 599, 593, 589 and 581 reports. That of shard 16 had 600, and was `inconclusive`.
- `outage-backlog` kept P5 with 3.4 s to spare. Each of its nine disputes had exactly 600 reports, at which the rule can slash no one.
  An earlier run, of seed 9402 on `af61670` with [the CPU changes](cpu-of-a-shared-host.md) and fat LTO, also kept it, with 51.9 s.

Pairs against `626e7df` were made as above, and there was no time for the sixth. No good block was rejected. Each cell is old → new.

| Scenario, seed | Disputed p50 | Disputed p99 | Undisputed p99 | Punished |
|---|---|---|---|---|
| `peak-failure`, 9420 | 10.2 → 12.7 | 27.6 → 26.4 | 14.3 → 13.2 | 20 → 20 |
| 9421 | 9.8 → 11.6 | 22.2 → 21.7 | 12.2 → 11.2 | 20 → 20 |
| 9422 | 11.7 → 15.7 | 26.3 → 21.7 | 14.3 → 15.8 | 20 → 20 |
| `cheap-storm`, 9430 | 18.8 → 15.8 | 24.6 → 22.8 | 14.3 → 15.3 | 30 → 28, and two `refused` without a backer |
| 9431 | 19.6 → 13.4 | 27.4 → 20.1 | 14.9 → 14.7 | 30 → 30 |

## One run of each, on `ac3ee6a`

The host had no AVX-512 IFMA, and other tenants took under 0.3% of its CPU. No good block was rejected, no bad block was accepted,
no honest validator objected to a good block, and every block got its verdict.

| | `mixed` | `realistic` | `objector-flood` | `outage-backlog` |
|---|---|---|---|---|
| Duration, seed | 150 s, 9300 | 150 s, 9303 | 120 s, 9301 | 200 s, 9302 |
| Blocks, disputed | 1,000, 11 | 1,000, 11 | 800, 39 | 1,334, 9 |
| Disputed, from submission | 5.6 / 7.2 | 10.7 / 16.4 | 25.4 / 38.3 | 62.0 / 72.9 |
| From the opening | 2.8 / 3.9 | 5.5 / 8.4 | 15.6 / 29.0 | 17.3 / 69.0 |
| Undisputed | 2.5 / 4.9 | 4.9 / 8.7 | 5.8 / 25.3 | 53.9 / 79.9 |
| Longest undisputed | 6.0 | 10.3 | 35.2 | 83.0 |
| Longest with a quorum | 7.2 | 16.4 | 38.3 | **62.7**, and 60.4 from the heal |
| Bad blocks punished | 8 of 8 | 8 of 8 | None sent | 0 of 9 |
| False objectors slashed | 3 of 3 | 3 of 3 | 39 of 39 | None |
| Alarms | None | 1 `reference-adrift` | None | 9 `inconclusive` |
| Checks, of lane time | 2.4% | 8.7% | 1.8% | 1.7% |
| Cores, protocol + lanes | 20.0 + 2.7 | 19.5 + 4.9 | 21.7 + 3.2 | 14.5 + 3.4 |
| Largest process, MiB | 32.0 | 97.2 | 53.9 | 49.1 |
| P1 to P7 | Held | Held | Held | **P5 broke** |

- `outage-backlog` broke P5's 60 s. The first two blocks that the audit named took 61.3 and 60.4 s with a quorum; we did not keep
  the full list. The simulator's longest wait there is 58 s from the heal, so the margin was thin already. The run was not repeated,
  and we have not traced it. No one was punished because exactly 600 were up, and then the rule can slash no one.
- `realistic` took more than twice the simulated 7.3 s, and its undisputed blocks more than twice the simulated 3.6 s.

## `626e7df` against `28275a1`

The two alternated, old first, with the same seed in each pair, on a host without IFMA. `peak-failure` ran for 70 s with its crash
moved from 90 to 40 s, so the crash lasts until the end of the traffic. `cheap-storm` ran for 50 s with its objections moved from
60 to 35 s. We had planned 90 and 70 s, and cut both for time. Other tenants took 0.4% of the CPU in the first run, and under 0.1% afterwards.

In all twelve runs P1 to P7 held and every block got its verdict (467 in `peak-failure`, 334 in `cheap-storm`). No good block was rejected,
no bad block was accepted, no honest validator objected to a good block, and every false objector was slashed. No alarm was `inconclusive` or `no-quorum`.

| Scenario, seed | Code | Disputes | Disputed | From the opening | Undisputed | Its longest | Punished | False objectors | Checks | Cores, protocol + lanes | MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak-failure`, 9310 | Old | 23 | 10.6 / 23.1 | 6.1 / 19.3 | 5.1 / 16.8 | 23.0 | 20 of 20 | 3 | 5.5% | 17.7 + 5.7 | 42.0 |
| | New | 23 | 10.4 / 21.7 | 6.7 / 18.4 | 5.0 / 10.1 | 17.4 | 19 of 20 | 4 | 5.4% | 19.9 + 4.7 | 45.8 |
| 9311 | Old | 24 | 8.8 / 21.2 | 5.8 / 17.1 | 4.1 / 10.8 | 14.6 | 20 of 20 | 4 | 5.1% | 17.2 + 5.5 | 41.3 |
| | New | 24 | 12.1 / 20.9 | 7.3 / 17.3 | 5.0 / 13.8 | 15.5 | 20 of 20 | 4 | 3.9% | 19.3 + 4.5 | 45.4 |
| 9312 | Old | 24 | 11.2 / 27.2 | 6.0 / 23.0 | 4.8 / 14.2 | 16.9 | 20 of 20 | 4 | 3.8% | 16.5 + 5.4 | 43.6 |
| | New | 24 | 13.4 / 26.2 | 8.3 / 21.9 | 4.6 / 16.7 | 18.6 | 20 of 20 | 4 | 3.9% | 20.0 + 4.6 | 45.9 |
| `cheap-storm`, 9320 | Old | 50 | 16.1 / 25.1 | 8.4 / 16.3 | 5.4 / 16.1 | 16.4 | 30 of 30 | 20 | 22.8% | 18.6 + 5.3 | 45.9 |
| | New | 57 | 15.7 / 23.2 | 7.4 / 10.7 | 6.1 / 17.0 | 17.9 | 28 of 30 | 29 | 15.1% | 21.0 + 4.1 | 51.5 |
| 9321 | Old | 52 | 16.5 / 25.1 | 9.4 / 15.3 | 4.0 / 14.9 | 16.1 | 30 of 30 | 22 | 25.7% | 18.2 + 5.5 | 45.4 |
| | New | 57 | 14.5 / 18.7 | 5.8 / 9.2 | 5.0 / 14.6 | 15.2 | 30 of 30 | 27 | 12.3% | 21.4 + 4.4 | 52.6 |
| 9322 | Old | 59 | 20.0 / 28.4 | 12.5 / 19.0 | 3.9 / 13.8 | 15.0 | 30 of 30 | 29 | 25.4% | 18.1 + 5.8 | 46.0 |
| | New | 57 | 16.9 / 26.0 | 7.2 / 14.4 | 5.0 / 15.9 | 16.2 | 30 of 30 | 27 | 16.6% | 20.9 + 4.5 | 49.6 |

- The wait is not halved on this host. The median disputed p99 went from 23.1 to 21.7 s in `peak-failure` (target 12), and from
  25.1 to 23.2 s in `cheap-storm` (target 8). The new code is ahead in all six pairs, but both gains are smaller than the old code's range.
- The undisputed p99 did not improve: 14.2 to 13.8 s, and 14.9 to 15.9 s (targets 6). It was worse in four pairs of six.
- In `peak-failure` the median dispute got slower in two pairs of three.
- `cheap-storm` gains from the opening of a dispute: 16.3 to 10.7 s, the median of the three p99s.
- The new code takes 2 to 3.5 more protocol cores, and about one fewer for lanes.
- Three bad blocks went unpunished on the new code. The same runs have one and two `bad-producer` alarms, which fits blocks that
  were never backed and so had no backer to slash. We did not keep the records to confirm that.

## Earlier runs, before the last mends

These are single pairs on a host without IFMA, and give the disputed p99 from submission. `peak-failure` had its crash moved
from 90 to 40 s.

| Scenario | New commit | `626e7df` | New | Cores, old → new |
|---|---|---|---|---|
| `peak-failure`, shortened | `5a9fe72` | 29.4 s | 40.0 s, with one `no-quorum` | Lanes 5.7 → 8.3 |
| `cheap-storm` | `5a9fe72` | 42.5 s | 43.3 s | Lanes 6.1 → 9.1 |
| `realistic`, 70 s | `5a9fe72` | 39.0 s | 23.1 s | Lanes 10.7 → 16.7 |
| `objector-flood`, 70 s | `539c54c` | 43.6 s | 37.4 s | Protocol 20.5 → 22.3 |

The lanes took more cores because probes were not scaled to the CPU share. `ffab896` mended that.

## A contended host, and the profile

On a host of which other work took a third, `objector-flood` on `df11a19` made only 33 heights in 110 s, with 248 blocks open.
A profile divided the nodes' CPU like this:

| Kernel | Planner and walks | Ed25519 | BLS | Allocation and copying | Ledger | Other |
|---|---|---|---|---|---|---|
| 24% | 21% | 13% | 11% | 11% | 3% | 17% |

An idle host without IFMA has [a very different profile](cpu-of-a-shared-host.md).

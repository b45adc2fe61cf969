# Protocol 3 on 900 real processes

The simulator says that protocol 3 halves the wait. These runs ask whether that holds for real processes on one host, where
all 900 share 32 vCPUs and each checks every signature. [The manual](../docs/performance.md) has the summary.

## Method

Each series had a fresh virtual AMD EPYC with 32 vCPUs that ran nothing else, and a `cargo build --release`. Each run was

```sh
lattice run SCENARIO --duration D --seed N --cpu-share 0.01 --out DIR
```

The seeds are new, and every scenario is shortened to fit the time that we had. Waits are p50 / p99 in seconds, by the client's
clock. With fewer than 100 disputes, a disputed p99 is the longest wait.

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

## Earlier runs, before the last mends

These are single pairs on a host without IFMA, and give the disputed p99 from submission. `peak-failure` had its crash moved
from 90 to 40 s, and `cheap-storm` its objections from 60 to 35 s.

| Scenario | New commit | `626e7df` | New | Cores, old → new |
|---|---|---|---|---|
| `peak-failure`, shortened | `5a9fe72` | 29.4 s | 40.0 s, with one `no-quorum` | Lanes 5.7 → 8.3 |
| `cheap-storm`, shortened | `5a9fe72` | 42.5 s | 43.3 s | Lanes 6.1 → 9.1 |
| `realistic`, 70 s | `5a9fe72` | 39.0 s | 23.1 s | Lanes 10.7 → 16.7 |
| `objector-flood`, 70 s | `539c54c` | 43.6 s | 37.4 s | Protocol 20.5 → 22.3 |

The lanes took more cores because probes were not scaled to the CPU share. `ffab896` mended that.

## A contended host, and the profile

On a host of which other work took a third, `objector-flood` on `df11a19` made only 33 heights in 110 s, with 248 blocks open.
A profile divided the nodes' CPU like this:

| Kernel | Planner and walks | Ed25519 | BLS | Allocation and copying | Ledger | Other |
|---|---|---|---|---|---|---|
| 24% | 21% | 13% | 11% | 11% | 3% | 17% |

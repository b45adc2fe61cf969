# Lines in the simulator

Date: 2027-01-08 · Kind: decision · Crate: testnet · Status: stands

## Problem

On 64 machines at three sites, a prototype had a p99 of 17.5 s for disputed blocks and 13.7 s for the others. The simulator had said 10 and 5.5 s.
Version 0.4.0 all but stopped there, where the simulator said 14 s. Every round of votes took it 150 ms, whatever the batch, the uplinks or the distances, and a dead leader cost nothing.
Real runs could be given lines only with root and `tc`.

## Options

| Option | For | Against | |
|---|---|---|---|
| Fit `--vote-round` and `--entry-cost` for each scenario | No code | It needs the real run that it is meant to foretell | Kept for scenarios without lines |
| The real overlay and link in virtual time | Exact | Every node checks every signature: 1,023 nodes at 3% of a core are 30 core-seconds for each simulated second | The fault simulator does this for small networks |
| A formula for a height | Instant | The quorum's last vote is an order statistic over sites, relays and losses | Not built |
| **Follow each message of a view, without its contents** | No measurable cost beside the lanes (47 s against 53 s for `large-calm` on a busy host) | It restates the prods and repairs, and can drift from them | Chosen |

Only the last was built. To limit the drift, it calls the nodes' own `Shape`, `Route`, `Timeouts`, `body_bytes` and `wire_bytes`.
Its CPU times are round figures from earlier profiles ([a height's cost](cost-of-a-height.md)) or, for a message and a sync, guesses. None was changed after a comparison.
Scenarios without lines give the same summaries as before, byte for byte; we compared four.

## The sockets against the kernel

A test validator's socket now plays a queue that drops at the tail. We compared it with `tc` on loopback, before the link paced its bursts, so that queues mattered most.
Round trips were 100 ms. Cells are heights a second and the p99 wait, from one run each.

| Validators, uplink, queue | `htb` with `bfifo` | `tbf` | Our socket |
|---|---|---|---|
| 60, 20 Mbit/s, 400 ms | 2.66, 1.39 s | | 2.65, 1.38 s |
| 60, 20 Mbit/s, 20 ms | 0.39, 16.6 s | 1.45, 4.6 s | 1.68, 3.5 s |
| 150, 100 Mbit/s, 20 ms | 0.36, unfinished | 0.63, 9.7 s | 0.98, 7.3 s |

Without drops they agree to 1%. With drops we first took our socket for wrong. But `bfifo` drops a whole offloaded burst, which the link cannot repair, while `tbf` cuts it into datagrams first, as a router sees them.
That explains most of the gap. Our socket is still a quarter milder than `tbf`, and we did not find out why. This kernel has no `netem`, so delay and loss were not compared.

## Real runs against simulations

`lines-in-the-simulator/compare.py` prints these rows from the scenarios beside it. Cells are real / simulated, in seconds, from one run each.
The host had 32 cores and a load of 50 to 110 from other work. Each run has only 7 to 15 disputes.

| Scenario | Height | Undisputed p50 | p99 | Disputed p50 | p99 | Entries a block |
|---|---|---|---|---|---|---|
| *The first model, before pacing and coded proposals* | | | | | | |
| `sites`: 40 validators, 23 blocks/s | 0.30 / 0.30 | 1.21 / 1.01 | 1.85 / 1.84 | 1.62 / 1.54 | 2.89 / 2.30 | 16.4 / 16.5 |
| `lossy`: 40, 20% loss | 1.06 / 1.06 | 5.84 / 4.96 | 9.38 / 7.46 | 9.73 / 8.95 | **14.0 / 9.9** | 21.8 / 21.2 |
| `cut`: 40, a site cut off | 0.30 / 0.27 | **1.32 / 0.98** | **3.49 / 2.33** | 1.66 / 1.94 | 20.2 / 18.4 | 19.5 / 19.5 |
| `crash`: 40, 11 die | 0.36 / 0.37 | 1.52 / 1.41 | **6.79 / 4.35** | 4.77 / 4.42 | 20.8 / 20.7 | 20.1 / 20.3 |
| *With both, in the nodes and in the model* | | | | | | |
| `sites` | 0.30 / 0.29 | 1.12 / 1.02 | 2.03 / 1.90 | 1.98 / 1.69 | 2.32 / 2.25 | 16.7 / 16.3 |
| `lossy`, after the first mend below | 0.64 / 0.69 | 3.46 / 3.3 | 6.58 / 5.1 | 5.36 / 5.2 | 7.32 / 7.3 | |
| `crash` | 0.33 / 0.37 | 1.3 / 1.5 | 5.3 / 4.9 | 4.5 / 4.8 | 20.6 / 20.3 | |
| `narrow`: 40, 3 Mbit/s | 0.41 / 0.38 | 1.13 / 1.04 | **4.90 / 1.63** | 1.88 / 1.99 | 2.09 / 2.31 | 18.0 / 16.1 |
| `far`: 20, 600 ms, 5% loss | 1.17 / 1.37 | 5.84 / 5.79 | **7.87 / 10.6** | 9.96 / 10.1 | 12.8 / 11.4 | 12.2 / 12.5 |
| `storm`: 100, 2 to 6 lanes, a site cut off | 0.28 / 0.31 | 1.99 / 2.12 | 6.80 / 6.88 | 3.22 / 4.00 | **7.11 / 9.21** | 42.4 / 42.4 |
| `unequal`: 200, 20 to 500 Mbit/s, 3% loss | 0.54 / 0.47 | 2.68 / 2.09 | **5.69 / 3.04** | **4.29 / 3.18** | 5.08 / 3.99 | 40.7 / 38.4 |
| `busy`: 150, 57 blocks/s | 0.50 / 0.40 | **2.42 / 1.39** | **4.07 / 1.95** | **3.97 / 2.26** | **5.30 / 2.76** | 43.6 / 42.8 |

Bold cells miss by over a quarter of the real figure. Every height in the table is within a quarter, as are 20 of 24 medians and 15 of 24 p99s.

- **`busy` missed by far more in three further runs,** with medians of 7, 21 and 50 s at loads of 155 to 205. In the first of those, each node's loop ran for 32 ms a second and waited 583 ms for a core.
  A second run of `unequal`, at a load of 170, had a median of 3.2 s. The model gives each node a core, so such a host cannot judge it.
- **`narrow`'s tail** probably comes from the terms before each leader has measured its line. The model takes it as measured.
- **Traffic.** On clean 100 Mbit/s lines the leader's peak is within 11% in `sites`, `storm` and `busy` (22.3 / 19.9 Mbit/s). Elsewhere real peaks are up to six times the model's, which has no soundings and no catching up.
- **CPU.** The model gives 31 ms/s for `busy`'s 34, but only 40 to 85% of the real figure in lighter runs. It counts no ticks and no API.
- **At 1,023 validators it missed eightfold** ([the run](the-target-on-machines.md)). All the rows above use the `chain` workload.
- One start of `crash` printed no summary. The script then discarded the error, and the next start worked.

Three scenarios then ran once on a 32-core host that did nothing else. So most of the misses in `busy` and `unequal` were the first host's.
`wan-900` takes nearly twice as long as foretold. Its 900 nodes used 20 of the cores, and all check a batch at once, but we did not show that this is the cause.

| Scenario | Height | Undisputed p50 | p99 | Disputed p50 | p99 | Leader's peak, Mbit/s |
|---|---|---|---|---|---|---|
| `busy` | 0.41 / 0.40 | 1.70 / 1.38 | **2.65 / 1.96** | 2.28 / 2.20 | 3.09 / 2.60 | **35 / 20** |
| `unequal` | 0.49 / 0.47 | 2.28 / 2.06 | 3.40 / 3.06 | 3.03 / 2.87 | 3.82 / 3.21 | **11 / 5** |
| `wan-900` | **0.62 / 0.37** | **1.99 / 1.03** | **3.40 / 1.53** | **3.69 / 2.02** | **4.19 / 2.16** | 27 / 21 |

## Wrong guesses

- **One "free from" time for each uplink.** Messages are worked out piece by piece, not in the order of time. A piece that a repair had delayed therefore held up everything else at its relay, and `lossy` halted in the simulator alone, with heights of 11 s for a real 0.64 s.
  Each uplink now has a timetable with gaps. That also replaced three ways of sending by one.
- **The next leader is always ready.** One that had to fetch a batch through 99% loss held the log up, and a block waited 56 s. Voters give up on such a leader, and the wait is now 8 s.
- **A block waits from its arrival at the first leader.** The second can be nearer and have it sooner, which made the wait negative.

## The simulator's own time

A profile of `large-calm` was flat: ten thousand lanes each go through their agendas at every height. The largest single item, 8%, was each honest lane's search for lies to tell.

| 60 s of `large-calm`, on a busy host | Wall | CPU |
|---|---|---|
| Before | 17.3 s | 14.4 s |
| Honest lanes skip that search | 15.2 s | 13.5 s |
| And validators share 8 threads | 9.2 s | 16.0 s |

The summary is the same on one thread and on eight. Networks of under about 2,000 lanes stay on one.

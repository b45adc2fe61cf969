# The target on many machines

Date: 2027-01-08 · Kind: measurement · Crate: testnet · Status: stands

## Question

Do 1,023 real validators carry 57 blocks a second on uplinks of 100 Mbit/s at three sites, and does [the simulator](lines-in-the-simulator.md) foretell their waits?
One 32-core host cannot tell, since it was 99% busy at this size.

## Plan

One run each of `large-calm`, `large-storm`, `large-peak` and `large-site-cut`, with seed 9001, on which nothing was tuned.
By arithmetic, the nodes need about 55 cores, and their lanes about 35 at a CPU share of 0.005. So 48 four-core machines should leave room for bursts.

## Result: a miss

`large-calm` broke P5, so we gave up the other three scenarios and ran two probes of 50 s instead. The hosts were 83% busy, with a load of 21 on four cores. Our processes accounted for 2.3 of those cores.
Waits are p50 / p99 in seconds, from one run each. The goal for the p99s was 6 and 12.

| Run | Height | Undisputed | Disputed | Executions a block | Estimates ÷ truth | Promises |
|---|---|---|---|---|---|---|
| Simulated | 0.44 | 4.0 / 5.7 | 8.7 / 10.2 | | 1.00 | |
| **Real** | 1.21 | 17 / 49 | 41 / 81 | 61 | 1.05 | **P5 broken** by 5 of 10,230 blocks; 2 of 13 bad blocks unpunished |
| Unlimited uplinks | 0.84 | 15 / 22 | 26 / 38 | 69 | 1.07 | Held |
| CPU share 0.001 | 0.62 | 13 / 68 | 68 / 80 | 123 | 1.51 | **P5 and P7 broken:** 205 good blocks rejected |

In the full run, a node used 6.2% of a core, where the goal is 5%. The busiest second of any node was 55 Mbit/s, where the goal is 25. Uplinks dropped 3.6 million datagrams.

## The rejected good blocks

Only the share differs between the second row and the last, and the estimates' error grew tenfold with it. A fixed cost of 0.2 to 0.4 ms in each timed run would explain both figures, since a lane divides its CPU time by the share.
A good block of 2 s then reads 3 s, which is over `back_limit`. A real node runs at a share of 1, where that cost is nothing. We had `lattice run` refuse shares below 0.005, and took that back because 0.4.0 accepts them. It never picks one by itself.

That is an inference. On one quiet host with 20 validators, the error only grew from 1.02 to between 1.05 and 1.12, and no block was rejected.

## Where the time went

**Test machines on the `memory` workload are slower than the scenario says.** An execution held its lane for 2.45 s, against 1.5 s in the simulator, so 7.4 of ten lanes were busy instead of 3.6.
Probes were slower too, which kept the estimates true and raised `reference-adrift` before the start. It shows on one quiet host as well, with 20 validators of ten lanes at a share of 0.005:

| Workload, cores | Lane time of an execution | Undisputed p50 / p99 |
|---|---|---|
| Simulated | 1.05 | 2.6 / 4.7 |
| `chain`, 4 | 1.03 | 2.6 / 4.7 |
| `chain`, 1 | 0.99 | 2.9 / 5.2 |
| `memory`, 4 | 1.57 | 3.9 / 6.6 |
| `memory`, 1, which is 95% busy | 1.36 | 7.7 / 12.2 |

The likely cause is that the supervisor sizes blocks by a long, warm walk on an idle host, while lanes run for a millisecond at a time on cold caches. None of the earlier comparisons used that workload.

**Lanes that wait for a core lose that time,** as the last row shows. They are niced, and sleep after each slice without making up for a late wake-up.

**Heights were two to three times as long as simulated.** We did not trace that. They shortened both with less work for the lanes and without the uplinks' limit, though in shorter runs.

The simulator comes close to the run on unlimited uplinks once it is given these causes. This is a fit after the fact, over 50 s:

| Given | Undisputed | Disputed |
|---|---|---|
| Heights of 0.84 s | 6.3 / 8.2 | 13 / 15 |
| Machines 1.63 times as slow, as measured | 6.5 / 9.9 | 11 / 20 |
| Both | 9.4 / 13 | 20 / 27 |
| Both, with 2.0 for 1.63 as a guess at the waits for a core | 13 / 21 | 24 / 37 |
| *The real run* | 15 / 22 | 26 / 38 |

## What was open then

The question is not answered: the target has not been shown on real machines. Our estimate of the cores was too low.
The next run should use `workload = "chain"`, or size `memory` blocks as lanes run them, on about twice the cores. If heights stay long then, the fault is the nodes'.

## The second question

With [test machines that keep their planned speed](cold-slices.md), 200 validators on one host carry 57 blocks a second as simulated: heights of 0.38 s against 0.36.
A quiet 32-core host is 73% busy with 900 validators at a ninth of that rate, and their loops wait 280 ms a second for a core. So it cannot answer these:

- Do 1,023 real validators meet the goals in the four large scenarios, where their hosts have room?
- Were the heights of 1.2 s the nodes' fault or the hosts'? A core of each host was unexplained, and we suspect that the VM's network tunnel used it up.

Last time a validator cost 62 ms/s, and 47 ms/s were unexplained. With 25 for its lanes at a share of 0.005, that is 137 cores in the calm. All of a host's validators work at the same moment, so hosts should be under half busy.
Small hosts give each tunnel less to do. We take 114 of three cores, with nine validators each.

### Answer

The network carried 57 blocks a second in all four, with seed 9002. P1 to P7 held, and all 154 bad blocks were punished. Waits are p99s in seconds.

| Scenario | Load | Hosts busy | Height | Disputed | Undisputed | Goals |
|---|---|---|---|---|---|---|
| `large-calm` | 100 s | 29% | 0.53 | 9.8 | **6.1** | 12, 6 |
| `large-storm` | 100 s | 35% | 0.44 | 11.5 | 6.6 | 16, 8 |
| `large-peak` | 180 s | 41% | 0.57 | **32.0** | **17.0** | 30, 12 |
| `large-site-cut` | 160 s | 36% | 0.51 | 23.2 | **13.8** | 30, 12 |

Three things had changed since the first run, and we cannot say what each gave: the hosts had room, the lanes kept their speed, and nodes had stopped sounding lines that were fast enough.
The summary's new breakdown had shown the last on 200 nodes, where 12% of all bytes were the link's own. In the calm, uplinks now dropped 2,500 datagrams in place of 3.6 million.

Our suspicion of the tunnel was probably wrong: it used only 6 to 13% of a core. On the one host that we looked at, the hypervisor took 10% of all cores' time, so stolen time is the likelier part of the unexplained core.
The harness itself was cheap. On 200 nodes the supervisor and client used 6% of one core, and the emulated socket's own code under 1% of a node's CPU. So we cut nothing there.

In the calm, 288 ms of each height were the leader's pause. At the peak only one term failed, but heights took 0.7 to 0.8 s throughout the outage, and the median block waited 12 s for 40 s on end.
The simulator gives 32.7 and 15.6 s once it is told those heights. Lane time and executions were within 4% of its own.

## The third question

Leaders now pause less after a round that distance has made long, and the default slashing factor has changed. Does the released code meet the goals that were missed, over each scenario's whole three minutes and on a new seed?
And what are the waits of `realistic` where 900 validators are not short of cores? Hosts had room, so we take 103, with ten validators each.

### Answer: no

P1 to P7 held in all five runs, with seed 9003, and the rate was carried. But only the calm's disputed goal was met. The docs have the other figures.

| Scenario, in the order run | Median and busiest host | Height | Disputed | Undisputed |
|---|---|---|---|---|
| `large-calm` | 37%, 77% | 0.52 | 10.9 | **6.5** |
| `large-peak` | 50%, 87% | 0.67 | **52.7** | **19.7** |
| `realistic` | 13%, 39% | 0.41 | 5.6 | 2.9 |
| `large-site-cut` | 51%, 94% | 0.71 | **49.5** | **19.4** |
| `large-storm` | 46%, 93% | 0.57 | **21.6** | **13.2** |

At the peak, two runaway blocks were rejected with no one slashed: one with 672 reports of the 682 needed, and one as inconclusive. In the calm, the pause fell by 43 ms, and the other parts grew by 40.

**Taking fewer hosts was a mistake.** It saved a tenth of the cores, and spoiled the comparison: hosts, build, seed and length now all differ. We had judged the room by the median host's mean load.
These figures are from `large-peak` before its crash, for the median host and the one at the 90th percentile:

| | A loop's CPU, ms/s | Its wait for a core, ms/s | Lines overdue, ms |
|---|---|---|---|
| 114 hosts | 54, 63 | 30, 51 | 3, 5 |
| 103 hosts | 64, 82 | 59, 132 | 7, 15 |

Some of the 103 lacked instruction sets that all of the 114 had, so they were probably older. In the last two runs, hosts dropped 44,000 and 22,000 datagrams, where the 114 dropped none.
That points to the hosts, but does not exclude a regression. Length matters too: the storm's undisputed p99 was 7.2, 12.3 and 14.2 s in its three minutes, and the earlier run had ended after 100 s.
The simulator shows no such rise, and we did not trace it.

Whatever slowed the heights, both runs show how little slack there is in an outage. A mean height that was a sixth longer came with a disputed p99 that was two-thirds longer.

## What is open now

- The same build and seed on at least 130 such hosts would tell the hosts from the code.
- A validator's emulated line runs on its node's loop, so a busy loop delays datagrams that a real line would already be carrying. That cost 3 to 23 ms a hop. A thread of its own would end most of that, for more wake-ups.
- Nodes that serve history to wiped peers sent up to 58 Mbit in a second.

# What the fixes of 0.4.0 cost on 900 real processes

Date: 2027-01-07 · Kind: measurement · Crate: testnet · Status: stands

The simulator showed no cost at 900 validators. These runs ask the same of real processes. `35b2179` (0.3.0) and `86d7852` alternated three times, old first, on a fresh virtual AMD EPYC with 32 vCPUs that ran nothing else.

```sh
lattice run realistic --duration 90s --seed 9413 --cpu-share 0.01
lattice run objector-flood --duration 120s --seed 9412 --cpu-share 0.01
```

P1 to P7 held in all twelve runs, and no good block was rejected. Each cell is the median, with the range. Waits are p99s in seconds from submission.

| Scenario | Code | Disputed | Undisputed | Executions, thousands | Checks, % of lane time | Cores, protocol + lanes | Largest process, MiB |
|---|---|---|---|---|---|---|---|
| `realistic` | Old | 11.2 (10.5–12.1) | 8.3 (8.2–8.4) | 42 (42–42) | 1.1 (0.9–1.4) | 20.0 + 4.1 | 102 |
| | New | 19.1 (17.3–21.9) | 18.2 (18.0–18.4) | 60 (59–65) | 9.1 in each | 21.2 + 5.9 | 114 |
| `objector-flood` | Old | 37.0 (35.1–41.8) | 22.8 (21.0–25.4) | 81 (80–84) | 2.2 (2.1–3.0) | 21.8 + 3.2 | |
| | New | 37.1 (34.3–41.6) | 31.8 (31.0–37.6) | 85 (85–87) | 2.3 (2.3–2.4) | 23.0 + 3.4 | |

All 39 false objectors were slashed in every flood. Of four bad blocks in `realistic`, the old code punished all in each run; the new code did twice, and once three.

## Why `realistic` waits twice as long

The same seed in the simulator gives 3.8 → 3.6 s undisputed, and 41,233 → 41,875 executions. So the cost comes from something that only real machines have.

We logged every test block on 120 real nodes for 40 s, on four busy cores. A machine's own speed swung twofold within seconds, and its probe followed it. Since a stale bias after an upgrade got honest validators slashed, a lane judges its test block by its time, and not in probes. So most tests looked unusual and ran up to nine times, and lanes forgot their bias 177 times for a test and 272 times for a probe. Checks took 17.6% of lane time there, against 0.8% in 0.3.0.

We infer, and did not show, that lanes which know no bias need more company, and so draw the extra executions. Sparing a test whose change the probe explains would save most of this. It would also hide part of an upgrade that the probe under-reports, which is the case that the test exists for. Speed gives way, so the fix stays.

## A run on a starved host

`chaos` ran once on `86d7852` beside compilers and other networks, at a load of over 500 on 32 cores. All 900 nodes came back after being killed together, P1 to P4 and P6 held, and no bad block was accepted. But blocks waited up to ten minutes, and 22 good ones were rejected, most with about 40 reports and `no-quorum`. Its records were not kept, so the cause was not traced.

We guessed that a few very slow heights use up a window before any report is logged. Four runs of 16 or 22 real nodes with false objectors, 1.5 to 4 s of delay and 10% loss did not bear that out: blocks waited up to 171 s, and all 22 disputes accepted their block. With 150 nodes on one shared core the log itself stood still.

We then starved ten real nodes on one core, beside 60 and 150 busy loops, with two false objectors. The log went on, and one run of a good block took up to 35 s. Blocks waited up to 112 s or were still open when the run ended, and none was rejected.
But those liars run a block before they object, so only one dispute opened. A window is 35 s, and P3 rejects a block if under `q` report in it. So lanes that cannot finish one run in that time lose any block to which a liar objects at once.
That fits the 40 reports, but is inferred. No rule can mend it and keep P3.

## `chaos`

`lattice run chaos --cpu-share 0.01`. The first two rows alternated three times on a fresh 32-vCPU machine of the kind above. The third is one run on another, idle one.

| Code | Ends after | P5 | The other promises | Cores |
|---|---|---|---|---|
| `35b2179` (0.3.0) | 390 to 407 s | Broken for 21 to 539 of 2,400 blocks | Held | 20 to 21 |
| `2a7074d` | **Not within 600 s, in all three** | Not seen | Not seen | 24 to 25 |
| `2418020` | About 430 s | Broken for 317, by up to 26 s | Held, and no good block was rejected | 22, and the host was full from the heal on |

The runs that were cut off left no output, so why they did not end is not known. We first guessed at a halt after all nodes restart. The third run does not bear that out: the log went on, but 45 s after the restart.
From the heal on, heights took 2 s for lack of CPU, with about 170 blocks open. A slower host may never work that backlog off. With CPU to spare the scenario keeps P1 to P7: on 180 real nodes (longest wait 56 s), and simulated on 900 (30 s).

A restart of all 900 on 22 cores took 30 s. A fifth of that CPU went into counting answers, which a node does anew for each one. And peers were so slow to answer that nodes [listened](missed-moves.md) for their full 20 s. Both come from sharing a host, so they were left.

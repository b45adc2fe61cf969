# `peak-failure` and `chaos` on 900 processes

Date: 2027-01-08 · Kind: measurement · Crate: testnet · Status: stands

These ran on `2777e690` with `--cpu-share 0.01`, on an otherwise idle AMD EPYC of 32 cores without IFMA. Waits are p99s in seconds, disputed / undisputed, from one run each.

| Scenario, seed | Waits | Bad blocks punished | Promises | The machine waited for its host |
|---|---|---|---|---|
| `peak-failure`, 160 s, 7301 | 12.7 / 8.9 | 49 of 51 | Held | 37 s |
| `peak-failure`, 160 s, 7303 | 16.6 / 8.4 | 51 of 51 | Held | 290 s |
| `chaos`, 320 s, 7302 | Longest with a quorum: 76.8 | 36 of 37 | **P5 broken** | 696 s |

The goal for `peak-failure` was 15 / 6 with every backer punished, so it is missed. 0.4.0 took 52 / 24. Heights took 0.6 s, of which failed views were 40 ms, and the host was 79% busy.
The slowest disputes waited 7 to 11 s to open, and 1 to 9 s from then. Undisputed blocks took up to 8 s before the crash too. The two blocks that went unpunished came at second 157, and were rejected without a dispute.

## Why `chaos` is late

Its pauses, lost disks and split kept the minute. After its power cut, all verdicts came at once, 72 s after the restart. A power cut in `realistic` takes 40 s. That run left no logs.

I then ran the same faults closer together on 18 busy cores, with a line for each message. Nodes joined 21 s after the restart. Soon a proposal would have given up a block, so voters began a [canvass](canvass.md), in which each asks every missing validator three times.

| Datagrams in 10 s | Thousands |
|---|---|
| Questions of the canvass | 2,100 |
| Its answers | 2,300 |
| Echoes and pings for those | 2,300 |
| The log itself, in a calm | 100 |

That filled the host, terms failed, and new canvasses followed. They were still going on 115 s after the restart, when I ended the run. That the first run was late for the same reason is an inference.

Nearly every question was answered, so a few would have been enough. [A voter now asks only some](sampled-canvass.md), and that entry has the later runs.

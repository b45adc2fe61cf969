# The baseline

Date: 2027-01-05 · Kind: measurement · Crate: testnet · Status: stands

The baseline is commit `5d9a47cd746e2627b2a5085f0f8dacc2817b367c`. It has the origin's plain rules:
re-execution runs to `check_limit`, the oldest dispute goes first, and ratios follow the simple moving average
from a measurement at start-up.

`lattice run steady` and `lattice run storm`: 900 processes, CPU share 0.01, one 32-vCPU AMD EPYC virtual machine,
a release build without link-time optimization. Compilers ran beside both at a lower priority.

| | `steady` | `storm` |
|---|---|---|
| Blocks with a verdict, the same on all 900 nodes | 2,000 of 2,000 | 2,000 of 2,000 |
| Dispute to verdict, p50 / p99 | 30.1 / 36.8 s | 35.6 / 36.6 s |
| Submission to verdict, undisputed, p50 / p99 | 6.4 / 12.0 s | 6.3 / 11.0 s |
| Submission to verdict, disputed, p99 / most | 48.8 / 48.8 s | 49.5 / 50.8 s |
| Bad blocks punished | 12 of 19 | 1 of 117 |
| `no-quorum` alarms | 7 | 116 |
| Good blocks rejected, honest validators slashed | 0, 0 | 0, 0 |
| `protocol_cpu_cores`, lanes | 13.9, 5.2 | 14.3, 7.8 |
| `rss_mib_max` | 29 | 28 |
| P1 to P6 | held | held |

In `storm` about 20 disputes were open at once, and each had only 4 to 9 reports after 30 s: every lane spent its
time on the oldest dispute, whose window ended before the 12 s run did.

## Runs that went worse

Two earlier runs of `steady` collapsed, one on this commit and one just before it. Compilers had taken more than
half of the machine: `nice` does nothing between scheduler autogroups, which we had not known. Heights slowed from
0.55 s to about 3 s, 35 terms were abandoned, and good blocks aged into disputes (575 by the end), whose reports
kept the log behind. P5 broke. In the run before this commit the moving average also slashed five honest validators
in one dispute, so the baseline does not keep P6 either. [overload.md](overload.md) says what we changed for the first
failure, and [calibration.md](calibration.md) for the second.

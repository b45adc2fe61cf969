# Protocol 5 on 900 processes

Date: 2027-01-08 · Kind: measurement · Crate: testnet · Status: stands

The simulator had once missed a doubling of the wait, so protocol 5 was confirmed on real processes:
`lattice run realistic --duration 120s --cpu-share 0.01`, on a fresh 32-core host, alternating with 0.4.0, on seeds that nothing was tuned on.
P1 to P7 held in all twelve runs. Each had 800 blocks and ten disputes. Waits are p99s in seconds.

| Commit | Seed | Disputed, from submission | From the dispute's opening | Undisputed | Runs of blocks | Protocol cores |
|---|---|---|---|---|---|---|
| 0.4.0 → `7c4167c2` | 51701 | Not kept | 10.6 → 3.6 | 24.0 → 5.9 | 80,277 → 45,174 | 21.4 → 19.5 |
| | 51702 | Not kept | 5.3 → 3.6 | 14.6 → 5.8 | 80,735 → 42,748 | 21.8 → 19.5 |
| | 51703 | Not kept | 10.4 → 4.1 | 18.8 → 6.9 | 80,760 → 46,358 | 21.2 → 19.1 |
| 0.4.0 → `94c173f3` | 52801 | 30.0 → 13.5 | 8.0 → 5.5 | 20.2 → 7.1 | 79,631 → 44,676 | 21.3 → 19.4 |
| | 52802 | 41.6 → 10.8 | 12.3 → 4.5 | 22.3 → 5.6 | 81,050 → 43,742 | 20.9 → 19.5 |
| | 52803 | 31.1 → 8.1 | 7.0 → 3.4 | 17.2 → 5.2 | 82,534 → 44,455 | 20.9 → 18.9 |

The first series' script cut its summary line short, and so lost the figure that matters most. That is why there are two.

No change was made for speed. The gain is a by-product: lanes no longer wait for company, or run a block again before they sign. We did not measure those two apart.
By seed, the disputed wait is 0.45, 0.26 and 0.26 of 0.4.0's, and the medians' ratio is 0.35. So the aim of a third is not quite met.

Protocol CPU fell by only 7%, as in the prototype. The host is still short of CPU, and that is where to look next.

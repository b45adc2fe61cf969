# A `slash_factor` of 1.6 got an honest validator slashed

Date: 2027-01-07 · Kind: bug · Crate: protocol · Status: stands

**Found by** a tester (a model that wrote none of the code), in one of about 2,750 simulated runs with drawn rules.

**How it showed.** Four validators with `jitter` 0.12 run blocks of about 0.5 s. One shades its times by 0.7 and objects falsely. Simulated:

| `slash_factor` | Seeds | Honest slashed | Good blocks rejected | Least headroom |
|---|---|---|---|---|
| 1.6 | 2,000 | 1 | 2 | 0.88 |
| 1.8 | 12,000 | 1 | 1 | 0.92 |
| 2 | 12,000 | 0 | 0 | 1.02 |

**Cause.** Among four, a quorum is the three others, and one of them lies. So one honest reading is judged against two, and noise alone can set it 1.8 times apart. We did not trace these runs further.

**Fix.** `genesis`, `propose` and `approve` refuse a factor under 2, the default. A limit that depends on the network's size would need measurements at every size, and the default's headroom is thin already.

**Test.** `the_least_slash_factor_spares_four_noisy_validators` runs the first row's seeds at the least factor that is accepted.

**Cost.** A running network with a smaller factor keeps it, and the risk, until a motion raises it. Its next motion on the rules must.

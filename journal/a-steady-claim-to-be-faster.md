# A steady claim to be faster was never flagged

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes of `9accc8ae`.

**How it showed.** Validators scaled their time, ratio and probe by 0.2 from their first hello, and none became a suspect.

**Cause.** C6 caught only a claim of more time than had passed, or a leap. [The first attempt](moving-an-unpinned-reference.md) took each validator's least delay, and could not tell a liar from a distant machine.

**Fix.** Distance adds the same to every reading, and a false speed adds in proportion to the block. So the ledger compares each long block's delay with that of the validator's last short one (`tempo.rs`).

The highest levels in simulated runs of 20 to 30 minutes, where 32 flags and 48 is the most:

| Case | Lagging by over half the block's length | **By over a quarter** |
|---|---|---|
| 7 of 21 claim 0.2 of their time | 42, 35, 23, 11, 6 | 48, 48, 47, 39, 38, 37 |
| 30 of 100 do | 7 flagged | 24 flagged |
| 7 of 21 claim 0.33 | 29 | 33, 32, 27, 27, 25 |
| Honest: 500 ms of delay and 10% loss; jitter 0.3; slow data | 6; 4; 8 | The same |
| `chaos`; six other scenarios of storms and overload | 10; 4 | The same |
| Honest, all on 0.3 of a core | 48 | 48 |

For the last row, no one is flagged while over `f` lag. Easing by 1 in place of 2 took slow data to 16.

**A false flag, found later** by `nor_do_shared_cores…` when a change of terms drew other leaders. With all on 0.4 of a core, the slowest machine reached 35 while the 21st of 60 was at 7 to 9, and the guard asked for 10.
Both seeds that I tried had that, so the story had passed by luck. The guard now asks for 5.

**Tests.** `a_steady_claim_to_be_faster_is_flagged_and…`, `most_of_a_third_that_steadily_claims…` and `nor_do_shared_cores_slow_data_or_distance`. The first replaces the expected failure, whose liar answered at the same moments as all others. That is the log of an honest quick machine, so no rule could have passed it.

**Cost.** A few bytes for each validator. An honest machine that alone gets under half a core is flagged too, since it is as late as a liar. That costs it a warning, which asks whether its CPU is throttled, and its say in an unpinned reference. The flag takes 32 pairs of blocks, so a network whose blocks all have one length gives no sign.

**What no rule can do.** A liar that holds its short readings back writes a distant machine's log. `known_issue_a_liar_that_poses_as_a_distant_machine…` shows that the two ledgers are equal. Its claim still changes no estimate, and moves no pinned or running reference.

# A late withdrawal dropped the roster's motion

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code). An operator's motion had just passed. `propose --withdraw` said that it had withdrawn it, and the stake fell anyway.

**Cause.** Rosters got a place of their own for motions in this release, and a withdrawal took whichever of the seat's motions was open.

**Fix.** It takes only a motion made by hand, or a signal of readiness. The node would make a roster's motion again anyway.

**Test.** `a_withdrawal_that_comes_too_late_leaves_the_rosters_motion`, which was an expected failure.

**Rerun.** What first showed it passed once on real processes after the fix.

# One wrong digit in a roster unseated the wrong operator

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), on real nodes, just after [bad keys had stopped refusing a whole roster](rosters-that-stalled.md).
An election dropped seat 1 of six, and seat 5's signing key was garbled. Seat 5 was vacated for good, and seat 1 stayed.

**Cause.** Operators were known only by their signing keys. So the garbled entry was an unfit newcomer, and its operator a leaver. One leaver was spared for
it, but not the right one.

**Fix.** A flawed entry is first looked up by its link key. An entry in which both keys are garbled still has the bug.

**Test.** `a_garbled_signing_key_costs_a_sitting_operator_no_seat` vacated seat 5 without the fix.
The tester's script now passes.

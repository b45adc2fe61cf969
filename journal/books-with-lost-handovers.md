# The wasm follower could not start after a network gave up a handover

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A network was continued from backups with every verdict but not the last handover. `wasm-follow` exited with "the books are not of this genesis file", even with new books.

**Cause.** It fed all its stored handovers to the new history.

**Fix.** It drops those that the new history refuses, if an earlier history of the same genesis file takes them. A lost handover may have wiped out a seat's losses, so the verdicts are booked again, without being passed on twice.

**Test.** `handovers_that_a_continued_history_has_given_up_are_dropped_with_all_that_they_did` failed before the fix.

**Cost.** One more reading of the history.

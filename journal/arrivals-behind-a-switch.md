# A seat that was added during a switch halted the log

Date: 2027-01-10 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** One of four validators was down, and a fifth seat waited for its newcomer. The switch passed, and she then started on the old release. Both changes took effect. The quorum was now four, and three had the program.

**Cause.** A switch waits for seats that have passed, and an election waits for a switch. But a motion by hand took its arrivals behind a switch.

**Fix.** The ledger takes no arrival while a switch is scheduled. A switch that passes also clears the arrivals that open motions have had, since a motion with two newcomers could otherwise keep one from the old release.

**Options.** The seat could have been put off by a handover. She would then get it without having shown that she runs the new release.

**Cost.** Such a newcomer waits for the switch, and must run the new release to get her seat.

**Test.** `newcomers_arrive_only_after_a_switch_that_has_passed` saw both motions scheduled without the fix.
On real processes the seat now waits for the newcomer's program.

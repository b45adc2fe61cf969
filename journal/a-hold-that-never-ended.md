# Holders without a quorum said `holding` for ever

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code). All four restarted, and two died in the hold. After 75 s the
others still said "15 s more", and `genesis --continue` refused, since they would go on by themselves.

**Cause.** The hold's clock stops in an outage (`hold-used-up-by-an-outage.md`), and the status did not show that.

**Fix.** While no view ends, the node no longer names the hold as its wait. It says how many of a quorum are in reach.
If it knows of too few lost peers for that, it names no wait, as in any stall. The runbook and `--continue` already cover
both. Letting the clock run instead would bring the fork back.

**Test.** `holders_that_lose_their_quorum_say_so_and_can_be_continued` failed before the fix. The tester's script and its
control pass. The case without a named wait has no test.

**Cost.** Only the status changes. `lattice_waiting_for_quorum` is now 1 in this case too.

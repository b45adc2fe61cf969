# The only copy of an early objection was told `repeat`

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code). An objection was sent once, before the backing. It counted and cost its signer stake, and the answer was `repeat`, which means that it was there already.

**Cause.** A node answered `counted` by looking through a final height's entries. The ledger holds an early objection and counts it at the backing, in a height that has no copy of it.

**Fix.** Reports are answered from the height's list of counted reports.

**Test.** `an_objection_that_counts_at_the_backing_is_no_repeat`, which failed before.

**Cost.** None.

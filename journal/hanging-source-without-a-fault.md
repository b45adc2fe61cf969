# A source that hung showed no fault

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: replaced

**Found by** a tester (a model that wrote none of the code).

**How it showed.** One validator's requests got no answer. `status` exited 0 after 13 missed blocks.

**Cause.** A miss needed two errors, and each fetch was cancelled at the verdict before it had one.

**Fix.** Every block that others ran counts as a miss. That alone would blame a source that is merely a second slower than the others'. So one such fetch is not cancelled, and the fault shows only once a fetch has failed or had its 30 s.

**Test.** `a_source_that_hangs_shows_as_a_fault_and_one_that_is_only_late_does_not` failed before the fix.

**Cost.** At most one fetch at a time that no block needs.

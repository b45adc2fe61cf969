# A block that looped as its run was dropped was accepted

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** The block's finalizer never ended. Each worker was ended as hung, and its lane vouched for the block all the same.

**Cause.** The run was dropped after its last slice had been reported, and a death there was ignored.

**Fix.** The stopwatch drops the run inside its last slice. A worker then also waits for the threads that the run has left at work, and counts their time, which was the same mistake by another way.

**Tests.** `work_in_a_runs_destructor_counts_for_its_block` and `a_hang_in_a_runs_destructor_gives_no_result_and_is_not_laid_on_the_next_block`. The second had asserted the bug. The tester's block is now rejected after 6.5 s.

**Cost.** Freeing a run's memory now counts as the block's time.

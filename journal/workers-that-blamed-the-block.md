# A full worker, or a lane without one, got good blocks rejected

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes.

**How it showed.** An executor leaked, and returned `Err` at its memory limit. Every later block was rejected. With four lanes and one worker that could not restart, 4 or 5 of 40 good blocks were rejected.

**Causes.** No number of errors ended a worker. A block belonged to its first lane for good, and a failed start counted as the block's error.

**Fix.** A block that keeps failing gets a new worker before the lane passes. That does not ask why, so it also covers leaked files. A worker that has lost half of its free memory is replaced at its first error.
A lane without a worker takes no block, gives back those that it has, and passes on none.

Replacing a worker for every missing block would let one producer keep a slow-loading executor down. So one that still runs other blocks is kept for ten times its start.

**Tests.** `a_worker_that_has_leaked_its_memory_is_replaced_and_one_that_lacks_data_is_not`, `a_lane_passes_on_nothing_until_a_new_worker_has_tried_however_long_that_takes_to_start`,
and `a_lane_without_a_worker_leaves_its_blocks_to_the_others_whenever_it_loses_that`.

**Cost.** Without a data source, a block whose data is 10 s late can cost a worker and its caches. A validator with no worker at all is now silent, where it passed, so it counts among the missing.

# A run that had failed was kept

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on `35b2179`.

**How it showed.** One shard sent blocks that ask for 8 GiB, and the executor said `Err` as the guide tells it to. Each such run kept the worker's whole
memory through 30 s of back-off, and 2 to 6 of another shard's 10 good blocks were rejected. And a block whose data was half written for 3 s was rejected 28 s after it was whole.

**Cause.** The lane dropped a run only when its worker had ended. After an `Err` it repeated the same `advance` on a run that had done part of it.
A test even pinned that as right. Runs that had their result also kept their memory while the lane waited for company.

**Fix.** Any error drops the run, and so does a result. That leaves runs that were interrupted by a more urgent block. The lane cannot tell whether
an `Err` means missing data or memory, so:

| Option | Why not, or why |
|---|---|
| Drop the other runs at every error | A withheld block is tried every 2 s, so no longer run would ever end |
| Drop them only before the last try | A good block waits 30 s, and a flood of withheld blocks still drops runs several times a second |
| Give each run the whole limit, on top of what others hold | A worker could take twice the documented limit |
| Read `errno` after the error | It rests on the allocator, and on the thread that failed |
| **Drop them if they hold over a 64th of the limit, each at most once** | Chosen. Executors with small runs lose nothing, and no run is done more than twice for this |

Only the last was built.

**Tests.** In `crates/execution/tests`: `a_run_begins_again_after_an_error_or_a_restart` (which replaces the test that pinned the bug),
`a_run_that_has_its_result_holds_no_memory`, `a_run_that_the_lane_holds_gives_way_once_to_a_block_that_lacks_memory` and `a_worker_tells_when_its_runs_hold_memory`. Each failed before the fix.

**What a second tester broke** (also a model that wrote none of the code). Beginning again made a block that lacks only its last record cost a whole run every 2 s. Beside eight such shards,
7 of another shard's 10 good blocks missed their minute, where 0.3.0 took 4 s. Such a block is now retried in spare time, and once in its turn when its data is overdue.
Passing without that last try would be cheaper, but a busy network would then reject a good block whose data had come.
`a_block_that_fails_late_in_its_run_is_retried_in_spare_time_and_once_when_overdue` failed before this.

**Cost.** A passing error in mid-run costs the run so far, and a block that fails at its end takes two runs of a busy lane, where it took one.

# One block's memory was held against another

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on four healthy nodes whose executor reserves 2,100 MiB of its 4 GiB for each run.

**How it showed.** Good blocks were rejected as `unavailable`, in two ways.

1. Lack of memory is an `Err`. Beside one block of 6 s, a good block whose data was 12 s late was rejected after 32 s. In a burst with no late data, lanes stalled for 30 s and four were rejected.
2. Lack of memory aborts. A good block whose data was 22 s late was rejected after 7 to 10 s.

**Cause.** A failure beside other runs says nothing of a block, and three places took it for proof.

- A run gave way [only once](failed-runs.md), so that it would end. But one that has stopped at its depth never ends: it is kept for a deeper duty. It left no room for its own self-test, or for any block.
- The last try of an overdue block counted even while a run that had given way before held the memory. The tester did not show this one; we found it by reading.
- Each retry of a block without data interrupted another run and killed the worker. [Four deaths](banned-test-block.md) banned it, though it had never died alone.

**Fix.**
- A run that has stopped always gives way.
- Before a lane passes for errors, it takes the runs that still hold memory to their end, and tries again.
- A block that has died twice beside other runs is not begun beside runs that hold memory. It gets an error, for which the lane makes room as for any other.

| Option that lost, by argument | Why |
|---|---|
| Free a stopped run only when its own self-test fails | It would still keep other blocks out while it waits for company |
| Drop all runs before a last try | A flood of withheld blocks would let no long run end |
| Clear the strikes when a try alone ends in `Err` | A late block would kill the worker, and every run in it, each 2 s for 30 s |

**Tests.** In `crates/execution/tests`: `a_run_that_has_stopped_at_its_depth_always_gives_way`, `an_overdue_block_has_its_last_try_once_the_runs_in_its_way_have_ended`
and `a_block_that_has_died_twice_beside_other_runs_waits_for_room_and_is_not_banned`. Each failed before the fix.

**Cost.** None where runs hold under a 64th of the limit. Otherwise a dispute may have to begin a stopped run again, and a run may be finished out of turn.

**Left.** A block whose memory grows in mid-run is still banned if four of its runs in a row are interrupted and then die beside another.

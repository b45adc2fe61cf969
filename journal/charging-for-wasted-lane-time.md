# Slow errors and slow starts starved other shards

Date: 2027-01-09 · Kind: decision · Crate: planner · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes. Each figure is of one run.

| How it showed | Before | After |
|---|---|---|
| One shard's reads time out after 3 s: another shard's longest wait | Over 100 s | 3.5 s |
| One shard crashes an executor that loads for 20 s, every 6 s: the same | Over 100 s | 20 s |
| One shard hangs the executor every 6 s: its own good block after 26 | 77 s | 1.1 s |
| Eight lanes load for 10 s each: the first verdict after all nodes restart | 111 s | 33 s, which is the hold |

**Causes.** A shard was set back only for a block that had been given up as fatal, and by the length of a hang whatever it had cost. Workers started on the lane's thread, and at a node's start one after another. A hang got two whole tries.

**Fix.** A meter reports all lane time that no slice shows, with the block that caused it. One rule charges that to the shard (`charges.rs`), in place of the fixed price of a hang.
A start needs no thread: the lane looks now and then whether the worker has answered. A hang's second try has calls 64 times shorter, so it gets an eighth of the limit.

| Option that lost, by argument | Why |
|---|---|
| Charge all elapsed time beyond the reading | On a crowded host every shard would be set back, and the planner's order lost |
| Let charges add up | What a shard wastes on an idle lane would starve its good blocks once the lane fills |
| A spare worker | It doubles the memory, and covers only the first crash |
| Begin a hanging shard's blocks in short calls | A good block then [reads too long](lengths-of-calls.md) |

The limit on a call's sleep had also shrunk with the machine's ratio, so a disk stall of under a second could ban a good block on a quick machine. It is now never less than on the reference. A hang in a probe now gets a crash's second try.

**Tests.** `slow_errors_cost_another_shard_no_more_than_one_try_of_each_failing_shard`, `a_shard_is_charged_for_the_start_of_the_worker_that_its_block_has_ended`, `a_hangs_second_try_is_short`,
`workers_start_side_by_side_and_no_lane_waits_for_one` and `a_quick_machine_outlasts_a_stall_and_its_time_is_laid_on_the_block`.

**Cost.** A node whose executor fails to build only after 2 s now runs and shows the fault `executor`, where it exited.

**Left.** A single lane runs nothing while its worker starts, so a crash delays all shards by one start. `check-executor` therefore refuses a start of over 30 s. A start that hangs is ended only after five minutes.
Hangs are limited in CPU time. On a host with a load of 250 to 400 on 32 cores, the hanging shard still took 71 and 109 s.

# With several lanes, a second try ran in an equally worn worker

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes with two lanes each.

**How it showed.** Workers leaked 40 MB a block. A good block that needed 1.5 GB was rejected after 0.9 s, or after 32 s if the executor returned an error and started in 28 s.

**Cause.** A lane without a worker gave the block to another lane. The failure there counted as the one in a new worker.

**Fix.** Only a worker that has started since the first failure counts as new. The block waits for its own lane's for up to 35 s, also after a crash.

**Tests.** `another_lanes_old_worker_is_no_second_opinion` and `a_block_that_has_cost_a_lane_its_worker_waits_for_the_new_one` failed before.

**Cost.** A block whose worker is killed from outside waits for a start, though another lane is idle.

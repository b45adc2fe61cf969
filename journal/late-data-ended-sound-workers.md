# Late data ended sound workers on a quorum at once

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes.

**How it showed.** Pushed data came 13 s late, and the executor loads for 70 s. Another shard waited 69 s, against 0.6 s on 0.5.0.

**Cause.** [A worker was replaced](workers-that-blamed-the-block.md) if a block had failed for 10 s and it had run nothing since, which an idle one has not. Any worker of over ten times its start's age was replaced too, so the same would have come after 12 minutes.

**Fix.** Age counts only for a worker that starts within 10 s. Any other needs a sign of wear: half of its memory gone, an error that names a lack of memory or files, or five blocks and 30 s of nothing but failures.

**Tests.** `late_data_does_not_end_a_young_idle_worker` and `a_worker_that_starts_slowly_is_doubted_only_on_a_sign_of_wear`. The tester's late block is now accepted after 14 s, with no new worker.

**Cost.** A slow-loading executor that breaks with an error in its own words can pass on a few blocks before it is replaced. An outage of all pushed data for 30 s still costs one start.

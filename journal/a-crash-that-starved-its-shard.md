# One crashing block starved its shard's good blocks

Date: 2027-01-08 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on four healthy nodes.

**How it showed.** One block of shard 0 panicked the executor, and was rejected. The shard's next block was good, and took 123 s and 160 s while six other shards kept the lanes full. Theirs took at most 12 s.

**Cause.** The [fix for hangs](hangs-that-starved-other-shards.md) put the shard last for ten minutes, or until one of its blocks was answered. Full lanes have no spare time in which to answer one.
The ten minutes were worked out for 40 hanging shards, and were applied to a single one too.

**Fix.** A shard goes last for four times what a hang takes on that machine, times the number of shards that are then set back. That is 16 s for one shard on the reference machine, and still at most ten minutes.
However many keep hanging, they get about a quarter of a full lane between them, and each gets its turn.

| Option that lost, by argument | Why |
|---|---|
| A block of over 20 s has its place again | The hanging shards' blocks grow that old too, and then take every lane as before |
| A fixed 16 s for each shard | Four hanging shards, or two on machines three times slower, fill a lane |
| One rest for all such shards, from the latest hang | Shards that clear themselves with a good block between hangs never let it end |
| Exempt the block that W9 rescues | It is one block in a period, which the hanging shards' backlog would mostly take |

With 24 blocks of other shards in flight, the good block came 10 s after the crash and took 1.1 and 1.2 s. Before the fix it had no verdict after 100 s, and without a crash it takes 1.2 s.
With three of four shards hanging four nodes every 6 s, the fourth's longest wait is 15 s (one run).

**Tests.** `a_shard_goes_last_only_for_four_times_what_a_hang_costs_the_machine` and `shards_that_keep_ending_the_worker_share_a_quarter_of_a_full_lane`, in `crates/execution/tests`, failed before the fix.

**Cost.** One shard that keeps hanging now takes a quarter of a full lane, where it took under 1%.

**Left.** On full lanes, a good block of a shard that crashed beside `k` others can wait `k + 1` times 16 s, and longer on slow machines.

# The node's own queue of fetches got good blocks rejected

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: replaced

**Found by** two testers (models that wrote none of the code), on real nodes.

| How it showed | Before | After, one run each |
|---|---|---|
| A burst of 12 blocks, and a store that answers in 12 s | 3 rejected | None |
| 38 shards at 6 s, and 22 s | 1,385 of 1,520 rejected | None |
| 22 s, and one of seven validators dead | 7 of 90 rejected | None of 30 |
| 22 s, and a false objector | 2 or 3 of 3 rejected, and it went free | 1, and it is benched |

**Cause.** A validator passed 30 s after the logging if it had tried for 10 s. One that had waited for a place, or was asked late, gave a sound source a third of its time.

**Fix.** The source gets 30 s of trying. A stand-in stops at 50 s from the logging only if that saves a missing block's minute and nothing suggests that the data will come.
The 32 places that shards shared are gone: 40 shards need 147 at 22 s. A block that has waited 20 s for one of its shard's four needs none.
If such a crowd times out on a source that had been serving the backlog, those tries do not count.

**What failed.** I first let a shard's places grow with what its fetches had proved safe, as a congestion window does. In log time, with the real ledger and planner:

| Try | Result |
|---|---|
| Grow by a fetch's position and time | Cancelled fetches ahead of it proved too much, and a store that serves in turn got a good block passed on |
| Grow by the successes during a fetch | Right, but 12 blocks at 20 s took 61 s. By arithmetic, four places of 30 s also cannot reject a hanging shard's block every 6 s |
| Lift the limit, and excuse a block that had seen a success | One that was first wanted after the last success was passed on |
| The same for the whole backlog | Still a pass, until the excuse outlasted an empty queue and came before the next tries began |

A second run of the 38 shards, on a host with a load of about 400 on 32 cores, still rejected 5 blocks. I kept no logs. The likely cause is that slow heights cut the wait to 15 s, which a test then showed.
They no longer cut it below what the shard's last fetch needed (`slow_heights_leave_a_store_the_time_that_it_is_known_to_need`).

**The planner was [mended later](door-shut-by-waits-for-data.md).** It took each seat without an answer for a run of 3 s, so a slow store shuts the door on idle lanes. With 38 shards whose fetches hang, real rejections took up to 97 s, where the early passes had kept them to 74 s.
With a patch it assumes that of no unanswered block behind a stalled one. In log time, 40 shards then wait 24 s in place of 35 at 22 s, 57 in place of 65 at 28 s, and 51 s on a store that hangs.
One real run with it took about 68 s on an overloaded host. It was left out at first, because the fault simulations were not run with it.

**Tests.** `crates/execution/src/data/tests.rs` sweeps four kinds of store. `a_block_that_waits_in_a_moving_line_is_not_missing` had asserted the 10 s.

**Cost.** A missing block behind a queue is rejected up to 20 s later. A node can have 160 fetches under way for 40 shards, where it had 72.

**Left**, since [the scouts](scouts-for-swamped-stores.md) were undone. A store whose requests share a line, and whose first four take over 20 s, looks like one that hangs, and a burst on it is rejected. All shards together can swamp a line in the same way. A burst of 24 blocks at 20 s takes 61 s.

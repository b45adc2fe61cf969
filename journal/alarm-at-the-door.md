# Blocks got 503s, and no alarm said so

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**Found by** [the second review](second-review-of-changed-checks.md), by a model that wrote none of the code. With the lanes full, blocks were turned away and only `status` said so. The alarm waited until a shard had filled its eight places, which a shut door prevents, or a block was 55 s old.

**Cause.** Alarms are the ledger's, and the ledger sees only what is logged. Whether the lanes are full is the planner's forecast, which is not hashed.

| Option | Why not |
|---|---|
| Each node raises an alarm of its own | Alarms have one sequence on all nodes, and only the node that the client asked would have it |
| The ledger infers it from open blocks | Two open blocks in each shard are full lanes at one load, and ordinary at another |
| Voters check the leader's word against their own plans | Plans may differ, and that would then cost a view |
| **The leader says so in its batch** | Chosen |

A leader says it when it holds a block that has waited 2 s, and its door was shut within the last 2 s and a height. So one that has room again by the time it hears of the block still tells.
The ledger takes its word only while some shard has two blocks open, since no block is turned away before that.

**Tests.** `an_alarm_says_so_when_blocks_are_turned_away_from_full_lanes` on whole nodes, which had no alarm without the fix, and two in the planner's `door.rs`.

**Cost.** A batch has one byte more. A lying leader can raise the alarm for nothing, once in five minutes, while a shard has two blocks open. A producer could do so before.

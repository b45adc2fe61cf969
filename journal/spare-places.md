# A busy shard outran its eight places

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), and left [when the door was mended](overtaken-hot-shard.md#the-second-row-stays-late). A block holds a place for three heights, so at 3.8 s eight places carry 0.7 blocks a second, with the lanes idle.

| Option | |
|---|---|
| Log a height's blocks after its closings | 1.05 a second, and the tester sent 1.11 |
| 32 places for each shard | A lying leader could log 1,280 blocks at once. That is 90 s of work, in which new blocks cannot overtake |
| **56 spare places that all shards share** | Chosen. One shard carries 5.6 a second at that pace, and the most that can be open rises from 320 to 376 |

Honest leaders give a spare place only while the lanes have room, and in the shards' turns.

**A wrong first try.** Each refused block holds a place for 5 s, and I let that add up over the spare places too. Fourteen bad blocks then shut a shard for 35 s, and two tests of the door failed. An honest producer whose data was late would have paid the same.
Now the hold on a shard's own places is at most 40 s, as before, and the whole debt bars only the spare ones. Barring a doubted shard would be simpler, but one bad block in ten keeps a shard doubted over half of the time.

**Late blocks' turns.** An overtaken backlog had one turn in 16. Every eighth place of a shard is now also its oldest block's, so a flood of new blocks leaves it an eighth or more.

| Four real nodes, heights of 3.8 s, a block every 0.9 s | Longest wait |
|---|---|
| Eight places | 91 s |
| With spare ones | 19 s |
| A block every 6 s | 20 s |

**Tests.** `a_shard_with_more_blocks_than_its_places_carry_keeps_its_minute` in `crates/testnet/tests/door.rs`, and `a_busy_shards_last_place_goes_to_a_block_that_was_overtaken` in the planner's.

**Cost.** It changes the ledger. A producer can have 64 bad blocks logged at once if the lanes have room, but no more than one in 5 s in the long run. All shards together still carry only 56 blocks in three heights beyond their own eight.

# Blocks that were told `busy` lost their slots, again

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes of `9accc8ae` with no fault. Of 14,000 blocks in even slots of one shard,
4,178 to 5,749 were told `busy`, and then refused for good.

**Cause.** The ledger remembered 1,024 gaps between used slots, and closed the oldest the moment it needed room. [The earlier mend](overtaken-and-lost.md)
let a block go first once its gap had 256 newer ones behind it. That warning was counted in *gaps*, and so was 6 s long at 120 blocks a second, while
clients came back every 5 to 20 s. The quicker the network, the less time it gave. And it rested on nodes logging a backlog nearly in order, which
they cannot do for blocks that they have no room to keep.

| Option | |
|---|---|
| A longer line at each node | Moves the limit, and a lying leader can still log in any order |
| A larger table | The same, and a producer that skips slots fills it for good, at a cost in every height |
| Answer `busy` to a block that would push out a young gap | Holds such a producer to 1,024 blocks in ten minutes. A shard at 500 ms makes 1,200 |
| Let the table itself grow for ten minutes | I began with this. But a thief could then cut the next key's reserve into 70,000 runs, and shrinking the table again would use up that key's slots |
| **Keep the table, and let what falls out of it stay open for a time** | The reserve's arithmetic is untouched, since it never counts those gaps |

**Fix** (`crates/ledger/src/lapsing.rs`, protocol 6). A gap that leaves the table closes only after ten minutes in which no block has used any such
gap of its shard. So no order of logging closes anything while a backlog drains. After five minutes a waiting block in it goes first, which keeps that
clock from running out behind newer blocks.

Expiry by each gap's own age was not enough, by arithmetic: a block in the middle of a gap leaves two that must be saved in turn, so a long backlog
would outgrow the rescue. It is now only what a shard falls back to when all shards together hold over 65,536 such gaps and it has more than its share.

**Test.** `no_order_in_which_a_backlog_is_logged_closes_a_slot_that_is_still_offered` logs backlogs in wholly random order. Before, 11,674 of 14,000
were lost, and now none, also over twenty minutes. `a_producer_that_keeps_using_old_gaps…` holds the state to its bound. The tester's script lost 0 of
14,000 in each of three runs.

**Cost.** About 10 bytes of ledger for each such gap: 1 kB for a shard that skips slots at 6 s, and 140 kB during the tester's backlog.

**What is left.** No bounded state tells all 2^32 slots apart. A backlog that leaves over 65,536 gaps and takes over ten minutes can still lose slots,
if its gaps need saving faster than blocks are logged. I did not look at whether new blocks are late behind such a backlog.

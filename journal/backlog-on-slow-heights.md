# A minute's backlog on heights of 2 s

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** a sweep of `outage-backlog`, which took 67 to 75 s after the heal. [The arithmetic](late-after-the-door.md#a-minutes-backlog-on-heights-of-2-s) left a perfect planner one second.

**First cause: lists aged in heights.** Until a skip list names the dead, a block takes 70 runs in place of 41. What makes a list safe is that 20 terms follow it, and 80 heights only stood for that.
Where a term has two heights, it is now ready in half of the time. Only terms that had their first view count, since only their beacons reach later seeds. The bound is unchanged.
Slow links and disks stretch terms to four heights, so they gain nothing.

No younger list is safe. A leader that knows a seed can skip exactly its honest front, and only an honest term hides the seed. Taking part of an honest leader's list, or skipping the unheard, needs the same 20 terms.

**Second cause: one invalid block.** With younger lists seed 33 got worse, and all its late blocks were of three shards. Each had sent an invalid block. A refusal was charged as a run of 3 s, which put the shard's whole backlog 37 s back.
Now only a shard that was doubted already is charged so.

| Longest wait, in seconds | Seeds 33 to 36 |
|---|---|
| Lists aged in terms | 77, 57, 63, 77 |
| And no charge at all | 56, 56, 57, 63 |
| **And a trusted shard's refusals as ordinary runs** | 57, 55, 56, 57 |

**It is not mended for every seed.** Of seeds 33 to 44, two took 61 s, and any change to the lanes moves each seed by several seconds. The lanes are full from the heal on, and the first list comes 24 s after it.

| Tried on seeds 33 to 40 | Longest waits | Late seeds |
|---|---|---|
| As it is | 55 to 63 | 1 |
| A door of two heights | 56 to 63 | 2 |
| Of five, with 300 blocks planned | 61 to 73 | 8 |
| Hedges for twice as long | 54 to 61 | 1 |
| Disputes wait 20 s for their turn | 55 to 81 | 6 |
| Turns of 1 s | 59 to 64 | 6 |
| Seats given up after 20 s | 53 to 63 | 2 |

Not tried: 19 terms where they last 4 s, which gives liars no more chances a day than 20 of 1 s, and naming the dead sooner than the 15 s that it takes now.

**On 30 new seeds it is worse than those showed.** Nine of seeds 1000 to 1029 are late, the worst at 85 s; on the code before the changes for outages it was nine too, and 77 s.
In the three worst, nearly all late blocks are of one or two shards, whose turns had been put back. With no surcharge at all six seeds are late, by at most 5 s. So a shard's bad blocks still cost its good ones their minute.
Not tried: forgiving each shard its first surcharge in some minutes. The test of twenty hostile shards has only 3 s to spare for that.

**Tests.** `or_of_twenty_terms_later_if_those_are_short` in the ledger's `orders.rs`, and the backlog's in `crates/testnet/tests/late_blocks.rs`.

**Cost.** It changes the ledger. A shard's first overlong blocks are charged less.

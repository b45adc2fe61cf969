# Overtaken blocks were refused for good

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes. After an outage of 118 s a producer with even slots kept its shard full. Of the 250 good blocks that had waited, 16 to 121 got a final 422 in four runs of four.

**Cause.** The ledger remembers 1,024 runs of free slots, and gives up the one that was used longest ago. Each new block that overtook the backlog left a gap. The backlog went in from its low end, which kept one run fresh,
but the first overtakers had been its own newest blocks, and had cut it into several runs. The others aged out.

| Option | Why not |
|---|---|
| Stop overtaking after 512 blocks | A backlog of over 1,024 leaves that many gaps by itself, and they push out its upper runs |
| The ledger gives up the lowest run, or the one farthest from the block that it logs | That loses the live end of a producer that counts down, or in two series |
| Remember each run for ten minutes | 18,000 runs for a busy shard, hashed at every height |
| **A block whose run has 256 newer ones behind it goes first** | Chosen. It changes no rule, and holds for any numbering |

**Fix.** One block saves its whole run, so leaders take one of each run at risk, and nodes tell them of one however young it is. The other 768 runs are the time that they have.

That was not enough for a backlog longer than a node's line of 256. Luck chose which blocks joined the line, so they were logged in random order, and cut the backlog into too many runs to save.
Now the younger half of a full line goes to blocks at risk, and then to those nearest to the oldest's slot.

| Lost, in the test's model of one node | 250 blocks | 3,000 blocks |
|---|---|---|
| Without either | 4 | 2,746 |
| Runs at risk go first | 0 | 685 |
| **And a full line keeps the nearest** | 0 | 0 |

**Tests.** `no_block_of_an_overtaken_backlog_is_lost_whatever_the_gaps_between_its_slots` and `nor_of_one_that_is_far_longer_than_a_nodes_line` in `crates/node/src/tests/line.rs`. The tester's script now loses none.

**Cost.** A node looks up each waiting block's run once a height. A producer that itself sends over about 900 gapped slots in random order, or comes back to a gap after 1,024 others, still loses slots: no bounded state can tell all 2^32 apart.

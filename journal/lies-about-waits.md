# One peer's word could reorder a backlog

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** the author of [the door's rule](one-door-rule.md), which brought it in. A leader took the longest wait that any peer claimed for a block. So one liar could put a shard's oldest block last, or have its backlog overtaken.

**What a leader can know.** Peer A says that slot 1 has waited 30 s, and peer B that slot 2 has waited 50 s. That is a lie if the producer counts upward, and may be true if not. Nothing signed tells them apart, so a rule must lean on the slots, and do little harm when they do not rise.

| Option | Why not |
|---|---|
| Peers' lines take turns | A third of liars get 300 turns to one honest node's |
| The lowest slot among each peer's oldest | Falling slots at two nodes starve one of them |
| The least claim for each block | A client that goes from node to node always looks new |
| Learn each shard's direction from the log | The door's own order, and so a liar, shapes that |
| A time that the producer signs | It ends the matter, and breaks every producer |
| **The lowest slot goes first once a peer says that it has waited 15 s, and holds no older block** | Chosen |

An honest node's word about its own line then stands, whatever others say of other blocks. With falling slots the lowest is the newest, which has not waited 15 s. With scattered ones it is seldom a peer's oldest.

The same peer may say that the backlog can keep its minute, while another says that it cannot. Believing the first would let a liar stop all overtaking after a long outage. So each then gets half of the turns.
At 900 validators that is 7 blocks a second: enough for the 6.7 that are new, or for a minute's backlog of 400 in 57 s.

**Tests.** `nor_can_it_reorder_a_backlog`, `a_lie_that_a_backlog_is_hopeless_leaves_it_half_of_the_turns` and `blocks_that_wait_at_different_nodes_go_in_turn_whatever_their_slots` in `crates/planner/tests/planner/door.rs`.

**What is left.** A liar can put a block back for its first 15 s. If the shard's slots do not rise, it can do so until the block is the lowest.
`known_issue_a_lie_about_a_wait_puts_no_block_back` and `known_issue_a_lie_about_waits_costs_a_backlog_no_turn` show both.

A leader could also cap each claim by how long it has itself seen the log stopped or the door shut. That would end the lies in a calm, where order does not matter. After a minute's outage the cap passes the mark of a hopeless backlog within about 20 s, so we did not build it.

# A restarted network spent a third of its minute idle

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** the `fault-seeds` check, in which five seeds were late. Five more were outside it. I printed each height's open blocks and each lane's outputs, from the moment at which verdicts were owed.

| Seeds | Wait | First height after | What else |
|---|---|---|---|
| 10000085 | 67 s | 34 s | Syncs of 1.6 s |
| 10000119, 10001271, 10001303 | 77, 65 and 66 s | 20, 20 and 18 s | Heights of about 4 s |
| 614 | 67 s | 13 s | One slow lane, and [a contested block](tails-of-a-backlog.md) |
| 10000023, 10001148, 10001228 | 65, 68 and 60 s | At once | One slow lane was busy throughout |
| 10000067 | 72 s | At once | [A block without data](tails-of-a-backlog.md) was logged last |

I had expected the changes to lanes and disputes to be the cause, since the seeds turned late with them. They had only given the seeds other traces. The same plan differs by 20 s from one draw of delays to the next.

In all of them nodes had restarted, and a third was down or silent. So every block needed the slowest lane, and whatever that lane did not do before the log moved it had to do afterwards.

## The mends

| What was wasted | Mend | Gain by itself |
|---|---|---|
| A lane was shown nothing until its node was ready, though the node held the open blocks for as long as the outage lasted | It runs them while its node waits at the end of the log. Nothing is signed until the node is ready, since only then does it know all its own reports | 46 to 20 s in its test |
| A node that joins may not vote in the current view, so after a restart of all that term is lost. Everyone sat out its timeout | It gives up on that view at once | The first height after 14.5 s, not 18.8, at a round trip of 1.9 s |
| Nodes took no block until they were ready, which takes a final height. The next one had been proposed by then | A block that gets `catching-up` keeps its place in line, and leaders hear of it | Two heights |
| A node that joined a moment late showed a better ticket, and split the votes on a proposal that was under way | It leaves that term to the leader that it knows | 12 s, in the one trace that showed it. `a_node_that_joins_late_leaves_the_term_to_the_leader_that_it_knows` fails without it |
| A snapshot took two commits of the index, during which the node answered no one | One commit | 57 to 54 s for 10000085, as the mean of eight draws |

The first three are left out at a network's first start, where they gain nothing. With them there, every seed had a new trace, and two written plans that pass by luck were late: in one a liar won two terms in a row, at 14 s each.

**Tests.** The two in `crates/faultsim/src/tests/deadlines/outages.rs`, `the_first_height_after_a_restart_of_all_takes_the_blocks_that_waited` and `a_skip_takes_hardly_more_writes_and_syncs_than_its_flush` each failed without their mend.
`a_node_that_is_catching_up_keeps_a_place_in_line_for_a_block` covers the API.

**Cost.** A block that got `catching-up` may be logged before it is sent again, as one that got `busy` may. A node that restarts beside a running log sends one nullify vote for nothing.

**Not tried.** A start takes seven syncs, five of them inside redb as it repairs the index. Putting those off would save 8 s on such a disk, but a second power cut could then cost the index.

## What stays late

| Seed | Wait | Arithmetic |
|---|---|---|
| 10000023 | 64 s | The slow lane's first runs of a 72 s backlog take 53 s, its checks 3 s, and the three heights after its last answer 5 s |
| 214 | 64 s | The same for a backlog of 114 s: 58 s, 4 s and 1 s |
| 10000119 | 57 to 71 s | The first height comes after 12 s. A false objector's dispute among exactly a quorum then waits until its block is 46 s old for a silent third, whose reports could save the block. Finality takes 8 s |

The first two need the lane to be busy for nearly the whole minute whatever the plan. It could skip its second run of an invalid block that over `f` have refused. I tried that: 3 s on 10000023, and nothing on 214. The third gives time for a right verdict, and passes on some draws.

**Seed 214 passed before these mends,** at 54 s. Its nodes are cut again and again, and a simulated producer stops once a block of its own has been out of the log for a minute. Now that the brief spells of a quorum log blocks, producers go on, and the backlog is 52 s of the slow lane's time where it was 44.
On four draws it takes 62 to 65 s with the mends, 47 to 67 s without any, and 46 to 62 s without the early giving up alone.
Undoing that last mend made 214 pass, but 10000119 was late again and seed 10000112 tripped an assertion of the simulation's own, on which machines are steady after the healing. I did not trace that, and kept the mend.

Seed 10000119 kept its minute by 0.3 s for a while. A later change to pushed moves gave it another trace, and 62 s, so it is among the known late seeds as it was before.

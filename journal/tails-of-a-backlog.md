# The last block of a backlog could need half a minute more

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** tracing [the late fault seeds](idle-after-an-outage.md). Door and lanes served a backlog in order, as if a block were done with its last run. Two kinds are not.

| Block | After its runs | Seed |
|---|---|---|
| Its data is withheld | Lanes try until it is 30 s old, counted from its logging | In 10000067 the door let it in after 39 s |
| A liar backs it, among a bare quorum | The tie, and then the objectors' wait for company, take about 20 s | In 614 the slow lane reached it after 39 s |

Neither wait takes lane time, so both can run beside the rest of the backlog.

## The door

Nothing tells a withheld block from another before it is logged. So once a block has waited 12 s, the lanes hold none back if all that is waiting or open fits in 30 s. A longer backlog is still let in by degrees, since a deep door
[made a minute's backlog later](backlog-on-slow-heights.md) at 900 validators. There the rule changed no wait on eight seeds.

| Work that may be let in | 10000067 | 10000074 | 10001148 | 10000023 | 10001271 |
|---|---|---|---|---|---|
| None | 59 | 47 | 47 | 62 | 53 |
| 15 s | 45 | 39 | 47 | 66 | 53 |
| **30 s** | 45 | 36 | 35 | 66 | 59 |
| 45 or 60 s | 45 | 36 | 33 | 67 | 59 |

On 56 seeds with a backlog the mean of the longest waits fell only from 30.0 to 29.5 s. The cost shows in 10001271: blocks that are logged while their shard is doubted keep the larger margin, and so all needed the slowest lane.

## The lanes

A block that some support and as many refuse has its turn 25 s sooner. On eight draws of seed 614 the longest wait fell from 51 to 72 s, mean 64, to 49 to 60 s, mean 56.

At 900 validators more answers soon give a margin, and the rule cost a minute's backlog 0.8 s on eight seeds. So it holds only up to 96 validators. Liars can have chosen blocks go first by refusing them, which delays the others by those blocks' runs.

**Tests.** `full_lanes_hold_back_no_old_backlog_that_they_can_soon_finish` and `a_contested_block_has_its_turn_before_older_ones` in the planner's `door.rs`.

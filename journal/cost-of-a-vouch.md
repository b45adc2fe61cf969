# What a vouch costs on its way to a vote, and the pace that it allows

Date: 2027-01-10 · Kind: measurement · Crate: node · Status: stands

The notes on the first two sections are lost. Their figures are from commit messages and from the study before them, and say so.

## The pace

With [sheets](sheets.md) the log could carry 682 blocks a second, but large networks kept heights at least 430 ms apart. That floor [spares CPU](budget-of-a-node.md) where most work is by the height. In heavy traffic most is by the answer, so resting saves little.
And a leader rested for 1.6 times its last round, which on long paths is mostly distance.

So from 1,000 answers in 250 ms, a leader waits 250 ms at most. It goes on so for 5 s, which outlasts a censor's term. Light and idle networks keep their pace.
In the study's prototype that step alone took the p99 of `fast-calm` from 3.5 to 3.0 s, on one simulated seed. A pace of 150 ms gave a further 0.1 s, and the sampling bound would have had to pay for it.

## What left the way to a vote

A leader builds a batch, and then every voter checks it. The study measured 55 ms for a voter at 682 blocks a second, with the leader's work before that.

| Change | Gain alone |
|---|---|
| The plan is made when it is first needed, so a proposal no longer waits for it | Its figure is lost. The plan is about a quarter of a height's work |
| A node votes before it plans, unless its syncs are so slow that the lane should work during them | The same again, at the voters |
| A leader weighs a sheet's routine vouches as one, since they get in whenever there is room | Choosing 6,300 vouches took 17.6 ms, and takes 2.9 |
| An author checks its sheet against the rules once a height, and not at each new reading | Lost |
| A leader puts off its journal's restart for up to 32 heights. A quorum can do without any voter for a moment, but not without its leader | Lost. **The restart is still on the loop,** since moving it would put a sync that P2 rests on into another thread |

## What is left

This is a profile of one host in `world-storm` among 1,023 real validators, on an EPYC without IFMA. A loop used about 170 ms a second, for about 12,000 entries.

| Entries' signatures | The ledger | The plan | Pieces and certificates | Settling | Reading the socket | All else |
|---|---|---|---|---|---|---|
| 30% | 20% | 17% | 7% | 4% | 4% | 18% |

The simulator charges 6 µs for a signature and 2 for an entry before a vote, 1 more at the leader, and 1 for the plan. It doubles those where nodes share cores. So it gave `world-storm` 156 ms a second on 480 cores, and 1,023 real nodes used 155.

The largest part is the signatures, of which a height has one for each validator, and about 700 more for each dispute. Decompressing each signature's point is a third of that.
No function of the ledger or the planner stands out. A sparse state of open blocks might save a quarter of theirs, by our estimate.
Allocation is an eighth of the loop, across those columns. mimalloc [gained nothing](budget-of-a-node.md) in light traffic, and has not been tried in heavy.

**This is what binds among 1,023 real validators on shared hosts.** Eight or nine loops on four virtual cores check each batch at the same moment, so half of a height is CPU, and that half grows with the height.
[Overlapping heights](proposing-ahead.md) does not help there.

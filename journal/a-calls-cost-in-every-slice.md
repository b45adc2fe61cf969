# A call's cost is measured in every slice

Date: 2027-01-10 · Kind: bug · Crate: execution · Status: stands

**The problem.** [The first fix for dear calls](calls-that-cost-more-than-their-units.md) learnt a call's cost only from a slice that happened to run unit by
unit, and even units carried it from block to block. After a block with free calls, calls of about 1 ms shrank to almost no work, but never to one unit. A good
block then timed out. A tester (a model that wrote none of the code) showed that on real nodes.

**The fix.** Each slice begins with a call of one unit. Its other calls take at least eight times the quicker of the last two such calls. A run starts from
nothing, so the stopwatch keeps no sizes. `stopwatch/pacing.rs` has the rules.

Readings of a block of 0.8 s, on a virtual clock:

| A call's own cost | 0 | 0.1 ms | 0.3 ms | 1 ms | 2 ms | 5 ms | 20 ms |
|---|---|---|---|---|---|---|---|
| Now, in seconds | 0.80 | 0.92 | 0.96 | 1.00 | 1.02 | 1.09 | 1.48 |

0.6.0 read 1.1 s at 1 ms and 1.7 s at 5 ms if the block was the lane's first. After a block with cheap calls it read over 2 s for 13 of 41 costs up to 2 ms.

| Option | Why not |
|---|---|
| Only stop carrying the size over | A block whose calls grow dear halfway has the same fault. Not built |
| Subtract the cost | A producer could then make a block read short, and [2% of error can be the whole reading](lengths-of-calls.md) |
| Measure with `advance(0)` | No executor of 0.6.0 has had to expect that |
| Four times the cost, as before | By arithmetic: a slice may then be one single and one other call, and reads 5/3 of its work |

**What it costs.** A run of even units now needs about six tiny slices to find its size, as uneven ones always did. At 0.1 ms a call, a block reads 0.92 s where
it read 0.88, since [calls shorten toward a slice's end](sampling-the-speed.md).

**Tests.** `nor_does_it_after_a_block_with_cheap_calls` was the known issue. Its bound fell from 2 s to 1.4 s. `nor_do_calls_that_grow_dear_in_mid_block` is new.

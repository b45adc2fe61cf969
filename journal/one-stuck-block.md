# One stuck block put every seat behind the disputes

Date: 2027-01-10 · Kind: bug · Crate: planner · Status: stands

## How it showed

On seed 424200 of `silent-objectors`, the undisputed p99 was 49 s where it had been 5. [The earlier entry](the-slow-lanes-of-a-dispute.md) blamed the change by which only the front of an objected block's order votes, and left a patch that takes it out.

## The cause

We printed, every five seconds, whom a few of the blocks without a class were waiting for. That is in `waits-on-full-lanes-trials.patch`. It showed two faults, one after the other.

1. **An objected block counted on the written off.** A block with a crew gets no stand-ins, since a long block's checkers are slow and not dead. But an objected block is a good one, and its dispute cannot open before its margin.
   While everyone voted, the margin came anyway. Now that only four margins vote, a silent third leaves it short in about one block of five, by arithmetic. One such block waited for 14 validators, of whom 13 were written off, for over 27 s.
2. **One old block ended the overdue seats' turn.** Seats counted as behind once any undisputed block was 15 s old, and no seat was urgent after that. Thirty disputes then stood before every seat on the slow lanes, which is 14 s of their time.
   So all blocks grew old, and the state kept itself up after the first block had gone.

## Options

These are on that seed, simulated, 47 s after its start.

| | Blocks without a class | Their median age |
|---|---|---|
| Before | 149 | 9.9 s |
| Everyone votes (`the-slow-lanes-of-a-dispute-all-vote.patch`) | 27 | 1.7 s |
| An objected block's margin does not count on the written off | 27 | 1.7 s |
| Overdue seats keep their turn until most blocks are old, or the lanes are full | 27 | 2.2 s |

Each is enough alone. We took the last two, since any other stuck block could set the second fault off. The patch would have cost 650 readings for each false objection, and left both faults in.

**The first fault also made disputes late in an outage.** In 2 of about 25 trials of a short `world-outage`, a block that was objected to 2 s after the cut got its class after 14 and 18 s. Those trials lacked this mend, and we did not trace them further.

The test is `blocks_that_such_a_third_leaves_alone_do_not_wait_behind_its_disputes`. It fails only if both faults are back.

## A wrong guess

The earlier entry took the rule that puts a short block's dispute first for the cause of the stall. That rule is at work on the good seeds too.

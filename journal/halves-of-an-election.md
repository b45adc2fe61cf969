# Two halves of an election blocked each other

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** Four of seven had a file that dropped one validator, and then all got one that dropped two. The election took 489 s, against 27 s without the file in between.

**Cause.** Since [small elections are kept whole](elections-in-parts.md), clerks refused the older motions as parts. Yet these still counted as having their change in hand, so new motions held only the other half, and were refused too.

**Fix.** A clerk withdraws its own motion once that is a needless part without a quorum, and proposes no part that it would refuse. At most `f` authors fail to withdraw, which is too few to keep a change in hand.

**Test.** `motions_for_half_of_an_election_do_not_hold_up_the_whole`, for shrinking, growing and replacing, with one to seven authors. It failed before. On real processes again, the election took 56 s, and 32 s with newcomers.

**Cost.** One withdrawal for each such motion. A part that has its quorum is left open as before.

# A second that overtook its vote cost a view

Date: 2027-01-10 · Kind: bug · Crate: ordering · Status: stands

**Found by** the fault simulation's `a_restart_of_all_costs_little_more_than_the_hold`, whose mean standstill over four seeds became 40.0 s against a limit of 39.5. A round trip there takes 1.9 s. Over 24 seeds the standstill lay between 38.0 and 41.1 s, with a mean of 39.5.
So the test had passed by the luck of its four timings, and some unrelated change had moved them.

**The mechanism.** A node whose hold is over sends a *second* with its real vote: a draft vote, in case holders need it. A leader counts seconds only while it holds itself, or while more than `f` others do.
But it remembered that it had held when it cast its own vote. If its hold ended in that view, seconds and real votes raced. Where a second overtook its vote, the view ended in a draft, and the first final height came a view later, which is 2.7 s here.

**The mend.** Only a hold that still lasts counts. The leader is then like any other that does not hold. A draft binds nothing, so safety does not depend on which certificate is made.

The 24 seeds now lie between 38.0 and 40.2 s, with a mean of 39.1. The four of the test have a mean of 38.8, and the test is unchanged.

**What is left.** If the voters' holds end just after their draft votes have left, their real votes arrive once the draft is complete, and are dropped. Counting them would save that view too. It would also notarize a batch whose child is already proposed on its draft, and we did not work that through.

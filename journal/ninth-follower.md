# The ninth follower of a line was never ready

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code). The manual named no limit, and the status no cause.

**Cause and fix.** A request could pass eight followers. It can now pass 16, since each may add 250 ms to a question that has 5 s. The manual says so, and a follower that is further away warns of it.

**Test.** `a_line_forwards_up_to_its_stated_length_and_a_longer_one_says_why_not` failed first.

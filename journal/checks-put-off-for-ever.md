# A busy lane never objected to an endless block

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on `35b2179`.

**How it showed.** Four nodes had all the good blocks that the door would admit. A liar vouched for an endless block. It stayed undisputed while 706 good blocks were accepted, ended as `unchecked` after 301 s, and the liar kept its stake.

**Cause.** A check that has run for 1.5 × `back_limit` makes way for others, and a lane that is never idle never came back to it. The planner's way out, asking openers, needs a crew, which is given only in the first 8 s.

**Fix.** A check makes way for 15 s from its start, and then has its turn again. It is in the lane, so it holds whatever the planner thinks.

**Wrong guess.** We first counted from the block's logging. That gave an outage's backlog no such relief at all, and two tests of the order of work said so.

**Test.** `a_busy_lane_puts_it_off_but_objects_in_time_for_a_dispute`, in `crates/execution/tests`. Before the fix the lane never objected.

**Cost.** A runaway block that is still undisputed after 15 s takes 1.5 s more of each of its checkers.

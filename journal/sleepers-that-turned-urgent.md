# Sleepers that turned urgent

Date: 2027-01-10 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes, in 2 of 2 runs.

**How it showed.** One shard sent 64 blocks on which the executor sleeps. From second 204 no other shard got a verdict until those
blocks lapsed. Of 147 good blocks, 26 were late, and the longest waited 110 s. Under 0.7.0 the longest waited 39 s.

**Cause.** [An earlier fix](whose-trouble-it-is.md) let such blocks live on, where they had been rejected at the first stall. After 200 s without an answer
the planner makes a block urgent, so that it does not lapse. Lanes put a shard that wastes their time last, but exempted
its urgent duties, since a dispute may need them. So all 64 went first, at 4 s a try.

**Fix.** No dispute needs a backing, so a charged shard's backings now go last however urgent they are. On full lanes, a good block
of such a shard can lapse where it would have been rescued.

**What is left.** Urgent checks keep their place, since the sample that answers an objection is among them. So sleepers that
lying backers vouch for can still do this (K177). That is from reading.

**Tests.** `their_backings_go_last_even_when_urgent_and_an_urgent_check_keeps_its_place` failed without the fix. In one rerun of the
tester's script none of the 147 blocks was late, and the longest waited 5 s. No new tester has tried the fix.

# Liars could ratchet log time ahead

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** the fault simulation's check of log time, in seed 60464, where it was 45 ms past its limit. That had been left as "not traced".

**Cause.** A node keeps what log time is ahead of its clock, and what it is owed, as two figures. A long step raised the first. A short step then lowered the first, and also raised the second.
Honest leaders made up what was owed, so the lead stayed and was forgotten, and the next liar could take it again. In a unit test with two lying heights in three, log time ran 32% fast, where 5% is allowed.
Every window would have shrunk by as much.

**Fix.** A short step first undoes the lead, and only the rest is owed. The same goes for a voter's allowance for a height that reached it late.

**Wrong guess.** The earlier journal took it for a matter of 45 ms. The check only sees the total, and a liar of one in nine seldom leads twice in a row.

**Tests.** `long_and_short_steps_in_turn_gain_nothing_from_honest_leaders`, in `crates/node/src/log_time.rs`, failed before the fix. Seed 60464 passed with it, and is kept as a written plan.

**Two more causes.** Once other fixes had moved that plan's trace, log time was 2.2 s ahead after 16 s. We traced each node's figures at each height.

- A node that was still waiting for an early batch when its certificate came dated the batch from its arrival. When it led next, it added the 1.4 s of that wait to log time again. Such a batch now counts as seen when the wait ends.
- A node that did not vote for a height forgot all but 0.5 s of the lead. Liars need only half of the honest for a quorum, and can leave out each half in turn. In a unit test, log time then ran three times as fast as the clock.
  A node now keeps the whole second that voters allow.

The tests are `a_leader_that_lies_about_log_time` and `voters_who_are_left_out_in_turn_forget_no_lead`.

**Cost.** No format changes. A node that has just caught up can wait longer before its first votes, by up to 0.5 s.

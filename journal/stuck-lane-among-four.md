# A stuck lane among four cost good blocks

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** [an earlier fix's review](bare-quorum-one-pass.md), which took it for a case that no rule can mend.

**How it showed.** Of four validators, one is down and one votes in the log but answers no block. Blocks waited for either, and were rejected as `unchecked` after five minutes.

**Cause.** Two votes are neither a margin, nor over half, nor the quorum from which a tie is broken. The old reason for waiting was that a lane staked its estimate, and needed company for that.
Since protocol 5 a lane stakes nothing on a reading, so the reason was gone.

**Fix.** B4 finds a block short once it is 28 s old and has had no answer for 12 s, if over `f` vouch for it and no one has voted against it. One of those is honest, so the block is valid.

**Wrong guess.** I first required the silent to be long unheard. Four blocks then took 77 s, since the lane came back and answered only newer ones.

**Tests.** `nor_does_a_stuck_lane_delay_one`, which was the known issue, and `a_block_that_no_quorum_answers…`.

**Cost.** Beyond P7's assumption, `f` liars and one machine that is four times off can get an overlong block accepted, if no other honest vote is logged for 28 s.
A tie already allowed that with a machine that is twice off.

**Undone.** It also [accepted blocks that most could not fetch](accepted-before-the-passes.md), so the case is a known issue again.

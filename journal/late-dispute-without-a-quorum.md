# A bad block's late dispute missed the minute

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** [the sum of the waits](owner-of-the-minute.md).

**How it showed.** In the ledger's test, a block found bad at 44 s and objected to at 55 s got a whole window, and ended at 90 s.
And a dispute without a quorum lasted until an age of 55 s, which is too long on heights of over 0.8 s.

**Fix.** A bad block awaits an objection only until 50 s. A discredited dispute that lacks a quorum ends once six more heights would use up the minute, but not before an age of 45 s.
It is rejected whatever comes later, so only slashes are at stake. Without that floor, very slow heights would spare all lying backers.

**The outside audit** held every such window to 55 s. For protocol 6 it now allows the new end, by the longest last height that fits the log times it saw.
`test_from_protocol_6_only_slow_heights_cut…` has both sides of that limit.

**Test.** `a_bad_blocks_dispute_that_opens_late_and_gets_no_quorum_keeps_its_minute`, on heights of 0.5 to 2.5 s. It failed before.

**Cost.** On heights of 2 s, a quorum that would have come between 48 and 55 s slashes no one. The backers are still benched.

**Still open.** Time at the door comes on top. Only peers' words tell the ledger of it, and liars could cut any window short with those.

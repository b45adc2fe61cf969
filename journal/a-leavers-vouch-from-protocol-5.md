# A lying backer whose seat 0.5.0 handed over keeps its stake

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), as a lead: on real nodes the liar went unslashed in 4 of 5 upgrades, and in 2 of 5 runs on 0.5.0 alone.

**Cause.** Protocol 5's handover drops a leaver's vote and keeps its report. `bad_backers` names only those whose vote is a vouch, so the block is refused with no dispute.
Protocol 6 makes a handover wait for such a report's verdict, but it inherits the ledger after that one.

**Fix.** None. It would change what protocol 6 decides, which is final. The block is rejected, and the seat's next operator loses nothing.

**Test.** `known_issue_a_lying_backer_whose_seat_protocol_5_handed_over_is_slashed` replays protocol 5 through its handover, with each of five seats as the liar. Four go free.
With the upgrade one height earlier, all five are slashed.

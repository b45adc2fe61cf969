# An honest lane of 0.4.0 could be benched by the upgrade

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a reviewer (a model that wrote none of the code).

**How it showed.** In a test. A lane's plain timeout was open at the upgrade. The block came out short, and its opener was benched for an hour without a slash, so it could back no block.

**Cause.** V2 takes a plain report for a liar's, which holds only from protocol 5 on. I had [argued](lies-that-cost-no-stake.md) that sparing it would let a liar force a second rejection.

**Fix.** The bench does two things, and that argument needs only one. On a block from before protocol 5, a party that is not slashed becomes `unconfirmed`: it opens no short block's dispute, and may still vouch. Today's lanes never open one, so they lose nothing.

**Test.** `an_earlier_protocols_unslashed_party_may_still_vouch…`, for an objector and a backer. It replaces the expected failure, which asked for no entry on the bench at all. That would have broken P7.

**Cost.** A lying backer who escapes its slash on such a block can vouch again. `explain` gives the usual cause, since a verdict does not show its block's protocol.

**What no rule can do.** If a quorum refutes such a report, it is slashed. It has the same bytes as a liar's, and P3 accepts the block only if every objector is slashed. 0.4.0 would have slashed it too. `known_issue_an_earlier_protocols_honest_objector_is_not_slashed` keeps the case.

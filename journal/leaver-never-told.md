# A leaver that missed its handover was never told

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on `86d7852`.

**How it showed.** A validator was cut off while its seat changed hands. A minute after the cut healed, its `/health` was 200, and it answered 404 for a final verdict.

**Cause.** Peers could not open its datagrams, and called its seat. That call went only to the newcomer, since a committee forgets a leaver's addresses.

**Fix.** The courier reads the seats' earlier addresses from the handovers, and calls those too. Each has a token of its own, as a newcomer has. So a leaver can fetch handovers, and can neither aim them at its successor nor have forgeries held against it.
Keeping the addresses in the committee would have been shorter, but the link would have knocked there, and the leaver would have held the seat's token.

**Test.** `a_leaver_that_missed_its_handover_is_told_when_it_returns`, in `crates/node`, failed before the fix. On real nodes the leaver now answers 503.

**Cost.** Up to five more datagrams of under 80 bytes for each call to a seat that has changed hands. A leaver whose address is not among the seat's latest six is still not told, nor is one that reaches no validator.

**A bug of the fix.** Fault seed 506 then made no progress. A seat's own token was hashed like a guest's with an empty address, and the simulation's genesis has empty addresses. So a seat's new operator was taken for its leaver, from whom no one learns.
The hash now tells the two apart. `a_seats_holder_is_not_taken_for_its_leaver_whose_address_was_empty` failed before that.

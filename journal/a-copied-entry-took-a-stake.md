# A copied roster entry took a validator's stake

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** A second entry had a seated validator's public keys, an address that sorted lower, and a withdrawal. The validator lost 900,000,000, and its own deposit was never made. A copy of its retired keys stopped the whole file.

**Cause.** [The fix for clashes](newcomer-that-clashed.md) chose one of two seated entries by address, and the winner's payments were made. It had left the refusal of old keys beside new ones in place.

**Fix.** A seat that two entries name, by any of its keys, is paid nothing, and the status says so. The rest of the file goes ahead. The seat's known address cannot choose between them, since that can be copied too.

**Test.** `a_seat_that_is_listed_twice_is_paid_nothing_and_holds_up_no_other`, which failed before. On real processes again, the stake stayed whole and the deposit followed the removal of the copy. Beside retired keys, another seat got its deposit.

**Cost.** A copy delays that seat's deposits and withdrawals until it is taken out of the file.

**Still open.** Of two newcomers with one address, the lower key wins though the other runs there: `known_issue_a_copied_address_keeps_no_running_newcomer_out`. The file cannot tell them apart, and only an arrival could.

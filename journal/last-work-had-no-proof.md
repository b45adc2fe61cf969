# A replaced operator's last work had no proof

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes of `9accc8ae`.

**How it showed.** A leaver had 45 readings, and no proof ever showed more than 26.

**Cause.** The handover zeroed the seat's counts in the very height whose snapshot would have proved them.

**Fix.** That snapshot has the leaver's counts. The newcomer's show from the next.

**Test.** `the_snapshot_of_a_handover_proves_the_last_work_of_a_replaced_operator`, which failed before the fix.

**Cost.** A client must tell operators apart by `since_us`, and not by the proof's height.

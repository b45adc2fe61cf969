# Addresses that were mended in the genesis file had no effect

Date: 2027-01-09 · Kind: bug · Crate: protocol · Status: stands

**Found by** a tester (a model that wrote none of the code). Two of four had moved, and all went back to older backups. The runbook's edit of the genesis file did nothing, and no quorum formed.

**Cause.** A seat forgets its addresses when it changes hands, the file's too. And a checkpoint of the handovers' index holds those of the file as it once was. A seat that was added has no entry to edit at all.

**Fix.** A silent seat is also sought where the file says, last in rank. A new map, `moved`, names that place for any seat, and an edit of a founder's entry counts as well.

No node can tell an edited entry from a former operator's. So that address is never kept across a change of hands, and any logged one that answers displaces it. Else a leaver could draw a link to itself by passing knocks on.
Taking the source of any authentic datagram would need no edit, but has the same fault, and fails if all have moved.

**Tests.** `a_new_operator_whose_move_was_lost…` and `an_address_that_is_mended_in_the_genesis_file…`.

**Cost.** While a seat that has changed hands is silent, its founder's address also gets the calls and knocks.

# Pruning the journal forgot the drafts that a node had passed over

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** `a_witness_keeps_what_it_had_only_notarized…`, which began to fail in 3 of 3 runs. A witness had lost its folder and kept its record. `genesis --continue` took its new folder, and dropped a served verdict.

**Cause, by reading.** At its start the node copied its record's drafts into the journal, so that the command would refuse a folder without their batches. It then passed a snapshot height, and began a new journal with only the newest draft, the rival's.
The test's history now ends just past height 64, where it used to end before. A node that had only heard of such a draft forgot it in the same way.

**Fix.** A new journal takes over every certificate of a draft whose base no finalization has passed, in their order.

**Cost.** One certificate in memory for each view of a hold.

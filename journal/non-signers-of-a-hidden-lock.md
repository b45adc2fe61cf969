# After an upgrade in a hold, only signers kept the witness's lock

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes, just after [that fork](upgraded-in-a-hold.md)
was mended. Among four, `genesis --continue` took the folder of the node that had not signed the lock, and kept the rival.
Among six, two laggards and the two witnesses finalized it by themselves.

**Cause.** The lock had an earlier view than the held batches, so it mattered only to a node whose own signature it showed.

**Fix.** Any upgraded node journals a certificate that the held batches hide, so its folder is known to lack a batch. Once
`2q − n` peers are rolled back as well, its record counts as rolled back too. A doubt would not do, since `trust` would then
make the rival final.

**Test.** `a_node_that_has_not_signed_that_lock_keeps_it_and_cannot_be_trusted`.

**Cost.** Such a network must be continued, as under 0.5.0.

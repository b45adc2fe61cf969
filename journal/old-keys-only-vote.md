# Old keys only vote

Date: 2027-01-10 · Kind: bug · Crate: ledger · Status: stands

**Found by** the test that was kept for K3, which was expected to fail. A tester (a model that wrote none of the code)
had shown that it was [a choice, and no limit](disputes-that-old-lanes-left-open.md).

**How it showed.** A lane of 0.4.0 or earlier mismeasures a block whose batch is lost, and signs a plain report. After
the upgrade the block is logged, someone sends that report again, and the honest validator is slashed.

**Cause.** Such a report has the same bytes as a liar's. The earlier entry has the options, and why none but this one is tight.

**Fix.** On a network that began before 0.5.0, a plain report is only a vote while both its signer's key and its block's producer
key are from then (D6). The conversion to protocol 8 lists those keys, and each change of a key strikes one. A producer's
old key still counts for the blocks that it has logged, or a rotation would expose a report on an open one.

A validator's earlier rotations show in `keyed_us`. A producer's show nowhere in the state. We thought of the reserve of
slots, which a new key changes. But a change from before 0.5.0 looks the same, and to be wrong that way slashes an honest
validator. So every producer key counts as old at the switch.

**Cost.** On such a network no liar with an old key is slashed on a shard with an old key, and its plain report gets 422 with
that advice. A producer key that was changed under 0.5.0 to 0.7.0, and a validator's key that was changed under 0.5.0, are
taken for old, which is wider than needed. Networks that began later see no change.

**Tests.** `an_old_lanes_report_for_a_lost_batch_slashes_no_one` is the test that was expected to fail. Two more beside it
show that either new key ends the exception, and that no other does. It was not run on real processes.

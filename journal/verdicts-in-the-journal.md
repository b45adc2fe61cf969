# The journal holds each batch's verdicts

Date: 2027-01-10 · Kind: decision · Crate: node · Status: undone

## The problem

A node's newest verdicts existed on disk only as batches to be executed. So every release had to keep the whole ledger of
each earlier one, faults included. `crates/frozen` now has six.

## The options

- **Flush the archive at every height.** That adds syncs of three files to each verdict's wait. Not built.
- **Journal them as their batch settles.** This was the plan. But a node shows a verdict without another sync, so the last
  ones that it had served would again be only batches, or each would cost a sync.
- **Journal them as their batch is executed.** They then share the sync before the notarize vote. A node that executes
  late syncs before its finalize vote, or before it shows them. Chosen. It also writes the verdicts of batches that lose,
  so a reader follows a finalization back to the snapshot, and checks each batch's verdicts against its header's root.

I did not measure what the larger syncs cost.

## Making the claim testable

A copy that nothing reads proves nothing. So `chain/retired.rs` says that a release executes no batch of an earlier
protocol from 7 on. It moves the journal's final verdicts to the archive, and takes a snapshot from its peers. In this
release that range is empty. In the build with the raised number it is not, and the check `staged-switch` brings nodes
that were down, wiped or restored through it.

My first test cut the power just after a verdict was served, and failed at one seed of four. The verdict was in the
journal, but the note that makes it final is not synced, so the reader rightly left it out. It is then a notarized batch
that peers finalize, as before. The test now stops the process, which loses all that the journal has not synced.

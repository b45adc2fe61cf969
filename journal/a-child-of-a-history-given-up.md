# With `--previous`, a history that was given up went on beside a witness

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes, in 2 of 2 runs.

**How it showed.** A network of 0.5.0 was continued and upgraded. Three of four went back to snapshots with the old genesis file, and started with `--previous`. They replaced a verdict beside the fourth.

**Cause.** A child cannot read [the proof of a continuation](snapshots-that-reach-an-anchor.md). The roll call beside it dropped that proof, and nothing in the upgrade asked for it.

**Fix.** The roll call heeds the proof as it does a draft of the new release. The parent stops the child, and the node then waits with `genesis`, as it does without the flag.

**Test.** `a_quorum_with_the_flag_goes_back_to_before_a_continuation` forked without the fix. The tester's script now holds.

**Cost.** Such a node takes its files for good, so it cannot run 0.5.0 again under the new genesis file.

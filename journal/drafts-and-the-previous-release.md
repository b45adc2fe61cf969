# `--previous` ignored a witness that had only drafts

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on four real nodes. It is fixed only for 0.4.0 as the child.

**How it showed.** All stopped on the old release, took snapshots, and restarted on 0.6.0. One died in the hold. The others served a verdict, went back to their snapshots, and started 0.6.0 with `--previous`.
The witness was up throughout, yet the verdict was replaced, in 2 of 2 runs with 0.5.0 and also with 0.4.0. Without the flag the network waits.

**Causes.**

1. A `Census` never checked the drafts that it was shown, so one of protocol 6 did not count as a missed upgrade.
2. With 0.5.0 as the child, a start does not listen at all, and leaves witnesses to the child's hold. But 0.5.0 cannot read a draft. The parent's roll call from a second port heeds no certificate, and asks for none.

**Fix of the first.** A true draft of this protocol shows a missed upgrade. It costs one check of a certificate. The test is `a_true_draft_of_this_release_shows_a_missed_upgrade`.

**The second is open** (`known_issue_a_draft_reaches_a_node_whose_child_runs`). Neither option was built.

| Option | What speaks against it |
|---|---|
| Listen for 33 s at every start, as for 0.4.0 | The child's own hold follows, so every power cut would cost blocks their minute |
| The second port answers `Upgraded` with `LockWanted`, and heeds what comes | It looks right. But heeding also changes how that roll call treats handovers and the old release's calls, near a lapsing switch too, so it needs a switch of its own for drafts, and a sweep |

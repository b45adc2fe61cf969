# A node whose child runs now asks for drafts

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code). [The first entry](drafts-and-the-previous-release.md) fixed it only for 0.4.0 as the child.

**How it showed.** A quorum went back to snapshots of 0.5.0 and started with `--previous`. The witness had only drafts of 0.6.0, which the children cannot read, and a served verdict was replaced.

**Fix.** From its second port the parent asks each peer that runs only this release for its lock, and heeds drafts alone. After a true draft of this release it stops its child for good,
as when the child itself has seen such a certificate.

**A wrong guess.** Counting the draft as a missed upgrade would do among four. But a node that may be restored still runs its child if the others are a quorum, so by reading six of seven would all have gone on.

**Tests.** `so_it_does_to_a_node_whose_child_runs` was an expected failure. `a_quorum_with_the_flag_goes_back_beside_a_witness_of_drafts` has seven real nodes, and forked without the fix.
The tester's `draft_witness.py` now holds.

**Cost.** While a child stands still beside upgraded peers, one more datagram a second to each of them, and its answer.

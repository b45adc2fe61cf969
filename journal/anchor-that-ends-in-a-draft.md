# An anchor that ends in a draft exposed no one

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes, in 2 of 2 runs. It was trying [rule A6](snapshots-from-before-a-continuation.md).

**How it showed.** A network is continued from a witness whose newest verdict is only in a draft. Three of four machines then go back to snapshots from before that draft,
with the old genesis file. They replace that verdict, although the fourth validator and a follower run.

**Cause,** by reading. `kept_of_era` shows the anchor's last certificate as a notarization. A draft's fails that check, and the snapshots reach the anchor's final header.

We tried no mend. Showing it as a draft needs its base, and the earlier history's nodes must take drafts from that kind of caller.

**Test.** `known_issue_so_it_does_if_the_anchor_ends_in_a_draft`.

It was [mended later](snapshots-that-reach-an-anchor.md).

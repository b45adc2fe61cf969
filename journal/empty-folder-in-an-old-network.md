# A wiped node or a newcomer took the new release at once

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** Beside a quorum on 0.5.0, a node with an empty folder ran the new program for 6 s without `--previous`. After that it could take part neither with the flag nor with the old program.

**Cause.** Only a folder with a journal was taken for an upgrade.

**Fix.** Every start without this release's mark counts its peers first, except on a folder that `init` has just made.

**Test.** `a_wiped_node_starts_without_the_flag`, in `lab/switching/mishaps.py`. The tester's case passes, for a newcomer too.

**Cost.** A first start on an empty folder takes a third of a second more, or 3 s if no more than a third answers.

## Undone for a node that still has its signing record

Another tester (a model that wrote none of the code) replaced a served verdict through this fix. Three of four went back to snapshots of 0.5.0, and the
fourth had its record but no folder. It now waited beside the old quorum, and a node that waits shows no lock. A replaced verdict is worse than a node
that is out until the switch, so such a node again starts at once. A newcomer still waits. `a_wiped_node_starts_without_the_flag` is expected to fail.

The real fix is for a waiting node to show its locks. The same tester's node with whole files, which waited before this fix too, needs it as well.

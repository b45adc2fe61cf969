# Nodes that started together without the flag lost their way back

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** Seven of 22 started on the new program without `--previous`, beside a working quorum of 0.5.0. Three or four took their files for good, in each of three runs.

**Cause.** Each needed a refusal from a whole quorum within 3 s, and a peer refuses one stranger a second.
A second tester lost the way back with one node: after a short cut its peers sent from new ports, so their refusals did not count. That case passes too.

**Fix.** 0.5.0 is [asked by a call](one-rule-for-the-release.md), which it always answers. A node waits while over a third could run the old release, and for 15 s more, so one old node's restart no longer ends its way back either.
For earlier releases it still counts refusals, keeps each the longer the more strangers ask, and waits while the count grows.

**Test.** `many_start_together_without_the_flag`, in `lab/switching/mishaps.py`. In the tester's case none took its files.

**Cost.** A waiting node sends each seat three small datagrams a second. One that hears no old node in its first 3 s still takes its files, as after a power cut.

# A node that waited for a release dropped its follower's proof

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** All four went back to snapshots of 0.5.0. Three started with `--previous`, and the follower's upstream without it. That one answered the proof with 200, and the three replaced a verdict.

**Cause.** It looked in proofs only for a switch.

**Fix.** It keeps them as any witness does, and shows them to callers of either release.

**Test.** `so_they_do_while_its_upstream_waits_without_the_flag`, in `lab/switching/mishaps.py`. **Cost.** None.

# The listening before a first start ran out in an outage

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes, in 2 of 2 runs.

**How it showed.** Three of four went back to images from just after 0.5.0's `init`, and started with `--previous` while UDP was down for 40 s. They replaced a verdict before a witness came, 10 s after the outage.

**Cause.** [The 33 s of listening](founders-on-first-images.md) counted rounds in which no one answered. A hold begins only once a quorum has.

**Fix.** With 0.5.0 as the child, they count from the last round in which under a quorum answered.

**Test.** `first_images_with_the_flag_listen_only_beside_a_quorum` forked without the fix. The tester's script now holds, and so does that of the earlier find.

**Cost.** A founder that has never run starts no child until it reaches a quorum directly.

**Open.** By reading, a child of 0.4.0 has the same gap. That release shows itself only by slow refusals, so a quorum may never be heard at once, and the same rule could halt a sound upgrade. We did not try it.

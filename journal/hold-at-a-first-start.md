# A first start gave its witness only 3 s

Date: 2027-01-09 · Kind: decision · Crate: ordering · Status: stands

**Found by** a scripted story, and listed as beyond any design until a reviewer (a model that wrote none of the code)
disagreed. A quorum goes back to machine images from between `init` and its first vote, and begins a second history.

**Cause.** A first start had no hold, so that launches would be quick.

**Fix.** It is held like any cold start, but only until every validator has answered.

| Option | Launch with all up | With one absent | Only a follower is a witness |
|---|---|---|---|
| 3 s, as it was | At once | 3 s | Fork |
| **Until all have answered** | At once | About 33 s | Fork if every validator went back |
| Always 30 s | About 30 s | About 33 s | Kept |

**Test.** `a_first_start_waits_for_a_witness_that_comes_late`, which had been expected to fork. Three tests that make a
fork in this very way now wait out the hold. No node of `lattice run` held, among 30 or 90.

**Cost.** The table's second row. It also applies to a continued network.

# A lagging upstream ended a follower that had a gap

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** A follower had passed over some verdicts. Another upstream came back with its last verdict inside that gap. The follower exited with 3, and again at each restart.

**Cause.** It compares an older certificate with its own tree of that size. The hashes were in the gap, and it took `Missing` for a failed disk. A liar could have done the same with any old certificate.

**Fix.** Such an answer brings nothing and proves nothing, so it counts as outdated, and its upstream as lagging.

**Test.** `an_upstream_whose_last_verdict_lies_in_the_gap_only_lags` tries each place in the gap, in the present era and in an ended one. It failed without the fix. The tester's case passed once afterwards.

**Cost.** A rival that ends inside the gap is not noticed until it grows or the gap is filled.

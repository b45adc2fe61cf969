# Readings that agreed got no band

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** fault seed 10000119, whose longest wait was 64 s.

**How it showed.** Of six validators, two were silent, one objected falsely, and three read 211,966, 299,883 and
341,881 µs. The dispute waited out its window, and the good block was rejected for lack of a quorum.

**Cause.** Where `n = 3f`, a bare quorum's band must hold over `f` readings. Only the band centred on the median was
tried, and it began at 212,017 µs. Without a band no lane can report. The rule is as it was in 0.5.0. We first suspected
the hold, and did not trace which change gave the seed these readings.

**Fix.** Where that leaves no band, the block takes the highest one that ends at a reading, refutes every objection and
holds over `f` readings. So it still reaches an honest reading, and no wait is shorter.

**Test.** `a_bare_quorum_whose_readings_agree_off_their_median_gets_a_band`. The seed's longest wait is now 54 s.

**Limit.** With three of six faulty, too few refute the objector, so the block is still rejected, only sooner.
Such a quorum's readings still get no band if they are over `slash_factor` apart.

# A third that claims lanes which it lacks

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Open.** The liars draw bookings until they are late with three answers at once. Verdicts keep their minute, but `known_issue_a_third_that_claims_lanes…` also asks that the median dispute take at most a quarter longer, and the longest 7 s.

| Tried on its nine seeds | Seeds that miss those limits | Longest dispute, where the truth gives 11 s |
|---|---|---|
| As it is | 4 | 29 s |
| No claim counts for more than a quorum's | 8 | 26 s |
| Or than twice that | 6 | 35 s |
| One late answer is enough for doubt | 4 | 20 s |
| That, with the cap | 6 | 34 s |

A cap makes it worse, as it did [before](lanes.md#lies). My guess is that a liar whose claim is believed in full is overbooked and caught at once, and a capped one is not. Doubt after one answer shortens the worst case, but it would also doubt honest machines, so I left it.

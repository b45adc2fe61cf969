# Witnesses that exposed only a third let the rest go on

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** the grid of `mishaps.rs`, and first left as it was ([witnesses-of-drafts](witnesses-of-drafts.md)). Of six, two
witnesses stop. The other four make more verdicts final, and go back to snapshots. The witnesses' lock exposes its two other
signers. The remaining two look like laggards, are a quorum with the witnesses, and replace what those had missed.

**Cause.** Three truths look the same to those four: that one; a third has gone back beside real laggards; and a third lies
beside real laggards. Going on is right in the last two.

| Option | That fork | A third that only says so | Cost |
|---|---|---|---|
| Go on, as before | Forks | Stops nothing | |
| Stop once a third is exposed, as 0.5.0 did | Kept | Halts every hold | |
| Stop if a third is exposed and any one node is behind | Kept | Halts nearly every large network's hold | Not built |
| Leave marks with every vote, so that more are exposed | Narrowed, unless the witnesses lose their folders | Stops nothing | Traffic in every view. Not built |
| **Stop if a third is exposed, and another whole third is behind** | Kept | Stops nothing | Real laggards there need `lattice trust` |

**Fix.** Each answer says which view the sender's record has reached, or that it is rolled back. A node that is behind the
newest notarization counts both kinds. If they are a quorum, it doubts its record (rule H8). P2 comes before P5, and exactly
a third of liars beside a third that lags could fork the log anyway. Other sizes than multiples of three are not affected.

**Tests.** `a_third_that_missed_the_end_of_a_lost_history_saves_that_too`, at six moments of the hold, and
`witnesses_that_expose_only_a_third…` on whole nodes. Both fork without the fix. The grid now has such witnesses among six.
`the_rest_go_on_by_themselves_unless_a_whole_third_has_lagged` and `laggards_beside_such_a_third_go_on_once_they_are_trusted`
bound the cost.

**What stays.**

- The exposed third is down before it hears a witness. The four then see exactly what a power cut leaves beside two laggards
  and two dead machines. No design can wait there and keep P5 under crashes alone.
- The witnesses have only a draft (`known_issue_a_third_that_has_only_a_draft…`). A third misses some draft in many a plain
  hold, so the same rule would let liars stop those. The witnesses would have to attest that the draft is older than the
  restart, which we did not build. Under a silent hold they would know nothing at all.

**Cost.** Two stories of `thirds.rs`, one of `lost_records.rs` and seed 10000119 needed no operator, and now need `trust`. The simulation allows that wait when
`2q − n` machines have gone back. An answer is up to 11 bytes longer.

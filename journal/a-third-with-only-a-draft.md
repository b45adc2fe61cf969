# Witnesses with only a draft let the rest go on

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** the grid of `mishaps.rs`, and left open in [laggards-beside-a-third](laggards-beside-a-third.md). Of six, two
witnesses leave in a hold. The other four make more final, and go back to snapshots. The witnesses' draft exposes its two
other signers. The remaining two are a quorum with the witnesses, and replace the verdicts.

**Cause.** Rule H8 counted only those who lack a notarization. A third misses some draft in many a plain hold, and new drafts
reuse the views of lost ones, so no view says who is behind.

**Fix.** An exposed node names the draft that it has forgotten. Once a third is exposed, a node that lacks such a draft
answers `Behind`, which backs others and is never intact. The witnesses are only `f`, so no one joins unless some other node
has the draft. If all those say `Behind`, they doubt their records, as under H8 before. A draft does not count if one of its
unexposed signers was first heard without it, since it is then from the node's present run.

| Option | Outcome |
|---|---|
| The silent hold | Not run again. Witnesses that leave in a silent hold know nothing, so it cannot close this |
| Count those whose views are before the draft's | Not built. One restart in the hold hides them |
| Count any draft that the node has missed | Built. Witnesses that came late had missed the rival's drafts, and stopped too. That halted `such_a_quorum_goes_on_if_none…` |
| **Count only a draft that an exposed node names** | Chosen |

**Tests.** `a_third_that_has_only_a_draft_saves_what_it_missed`, which was expected to fail, now sweeps the moment among 6 and
12. The grid has such witnesses among six too. `a_third_that_says_so_stops_no_hold_unless…` and
`those_who_have_only_missed_that_draft…` bound the cost.

**Cost.** If exactly a third says that it has forgotten a draft, and the whole third that missed that draft has restarted
since, the network waits for `lattice trust`. An answer is up to 43 bytes longer.

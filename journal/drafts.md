# The held line is a draft

Date: 2027-01-09 · Kind: decision · Crate: ordering · Status: stands

**Found by** fault seed 20252189, by a reviewer's scripted stories, and by testers on real processes (models that wrote
none of the code). The manual promised that any number of disks may go back if one witness is heard in the hold.

| How a final header was replaced in 0.5.0 | Why the count of strays missed it |
|---|---|
| The witness showed a certificate of the view that the restored records claimed ahead | No one met a forgotten signature |
| The snapshots lay between a view's two votes | Only one could stray |
| One restored node was cut off across the end of its hold | It had stopped looking |
| One restarted in the hold without its folder | Its held votes were listed only in the journal |
| A follower showed its proof, and the node dropped it | The held line had the later views |

**Cause.** Holders notarized a new line. Its views outgrew the witness's, so the truth looked like old news, and safety
rested on counting the nodes that happened to meet their own signature. The same count let a lying third stop the log.

**Fix.** A holder casts draft votes, which raise no lock. Any real certificate beyond their base drops the draft, so the
witness wins by the ordinary rule of locks (`docs/recovery.md`, H1 to H7). Strays, their veto, three claims and one
credence are gone.

| Option | Result |
|---|---|
| The witness shows three certificates, or the holder asks from its covered view | The seed passes, and a rollback of one view still forks 20 of 60 draws |
| That, and no view is claimed ahead | 2 of 60, and a sync more in each height |
| A silent hold (`drafts-silent-hold.patch`, against `9accc8ae`) | Those forks are gone. 16 of 419 seeds miss the minute, by up to 18 s, and a witness that stops in a hold has learnt nothing |
| Drafts alone | A witness that was cut off early made `f + 1` with the holders that had not signed its lock: 5 of 16 forked. So did one that had only a draft |
| **Drafts, joining anew, and a memory of draft votes** | Below |

The first four rows are from prototypes. What the last prototype still lacked is in `witnesses-of-drafts.md`.

**Tests.**

- `plan/rollbacks.rs` sweeps nine kinds of witness, 4 to 7 validators, five further faults and a snapshot before each
  sync of a view. On 0.5.0, 25 of its first 180 seeds fork. `sweeps-of-the-drafts.md` has today's counts.
- `replica/tests/mishaps.rs` plays every story of a fixed grid on whole replicas of 4 to 7. It is exhaustive over that
  grid, and not over the orders of messages.
- `spoilers.rs` has liars who hide a notarization through a power cut, show it 22 to 28 s into the hold, and take their
  word back.
- Seed 20252189 and `exactly_a_third_that_only_says_so_stops_no_hold` are ordinary tests. So is that of laggards beside
  bare locks, which had been listed as beyond any design.
- The simulation no longer excuses a halt beside strays, or any breach of a node that a fork has left behind, except
  that it shuns the other side. That found `unlocked-by-a-rival.md`.
- Its operators used to continue from the last of the best folders, which was always the witness's. They now take the
  worst that the command would accept. They also continue if the newest final batch is held, where they had waited
  unless someone held every batch that might have been notarized. That wait was the prototype's run that never ended.

**Cost.**

- The first finalization takes one more round of votes.
- A dropped draft loses its place in the log, but not the lanes' work. With light traffic the liars above raised the
  longest wait from 30.2–30.6 s to 33.0–35.2 s. Behind 44 s of work, the prototype's worst was 59.995 s, so a liar can
  make such a backlog late.
- A node that joins anew needs a quorum with their own records again.
- A network that 0.5.0 left in a hold goes on (`a_network_that_the_fifth_release_left_in_a_hold…`). But its held batches
  are real notarizations. If its disks had also gone back, and the only witness has a lock of an earlier view and comes
  after the upgrade, that witness is not heeded. We argued this and did not run it. Heeding it would need all that was deleted.

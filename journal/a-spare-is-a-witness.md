# A spare was no witness of the view in which it rested

Date: 2027-01-10 · Kind: bug · Crate: ordering · Status: stands

**Found by** fault seed 92840006 in [the sweep before 0.7.0](the-sweep-before-0.7.0.md#the-height-that-was-replaced). It was K87.

**How it showed.** All signers of the last height went back to snapshots from just before it. The only other node had rested as a spare in that view, and was killed 120 ms after it had learnt that the height was final. After the hold another batch took that height.

**Cause.** A node's disks are synced only for its votes, or to show verdicts. A spare casts no vote, so neither its journal nor its record had a trace of the view. It also [left the notarization unchecked](spare-voters.md), and waited for the finalization.
The same held for any node that missed a notarization and learnt of the finalization first.

**Options.** Only the last was built. The others fall to the tests' two stories, by reasoning.

| Option | Why not |
|---|---|
| Write each finalization to the journal with no sync, as the sweep suggested | It outlasts only a kill. And the journal tells a torn tail from damage by writing a batch only after the last one's sync |
| Sync the journal at each finalization | A voter is a witness by its record alone, and a spare that loses its folder would not be |
| Save the finalization in both | A voter has its lock a round before the height is final. A spare that stops between the leader's certificate and its own copy would still know nothing |
| A spare does all that a voter does, but for the signatures | Chosen |

**Fix.** A spare checks the notarization as it comes, takes its lock, and syncs the batch and the record. If it is called, it still casts its finalize vote, once, unless it has voted in a later view. A node that meets a finalization above its lock saves that in the same way.
The put-off notarization and the record's claim of two views are deleted.

**What remains.** A node that stops before the notarization reaches it, or before its sync ends, knows nothing of that height and is no witness. That is so for voters too.

**Cost.** By count, and not measured: among 48 or more near validators, a node makes one more pairing check in four views, and the two syncs of a voter in the view in which it rests. It still saves two signatures and two messages there, and the check of a long batch.
Spares had gained 5.8% of the protocol's CPU, and we expect most of that to be gone.

**Wrong guess.** The story first used view 14, and both tests failed in their set-up, since the chosen spare had signed. They use view 34, and assert that the witness is not in the certificate.

**Tests.** `a_spare_saves_the_height_that_it_has_just_shown` and `a_spare_with_only_its_record_stops_a_rollback_though_it_never_heard_of_finality` run 48 whole nodes, and strike on events, not at times. Without the fix both saw view 35's batch take the height of view 34's. They replace the test of the single seed, which now passes.

**The sweep.** 72 new seeds from 92,860,000 passed with the fix, on protocol 7. We meant to run 300, and the host was too busy. CI's nine from 92,000,000 passed on protocol 8.

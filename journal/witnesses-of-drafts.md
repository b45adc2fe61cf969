# Witnesses that hold no real certificate

Date: 2027-01-09 · Kind: decision · Crate: ordering · Status: stands

A witness may have only marks, or a draft that the others made final after it left. Nothing that it shows outranks the
held line. It can only show the restored nodes their own signatures, and 0.5.0 then stopped. The prototype of the drafts
did not always, and had taken one such story out of its tests.

| Gap | Found by | Fix |
|---|---|---|
| The holders that were not exposed still vouched, and made `f + 1` with the witness | The story that was taken out | An exposed node takes its word back in each question, and holders join anew (H7) |
| After a restart in the hold, a node took every draft up to its last view for its own | The prototype's author | The record lists three bytes of each draft vote, for the first 512 |
| Above about 500 validators the record had no room for a draft | The same | A record may fill its block of 4,096 bytes, which was written whole anyway. A short one is as before |
| A running witness replaced its draft with the rival's | Reading | It keeps the last three after which the log stood still, or it stopped |
| From an unknown address, it showed only its lock | Reading | Calls carry those drafts too |
| Among six, two were exposed and the third signer was cut off. The rest counted its old word | The sweep: 2 of 180 seeds | The first withdrawal always makes a holder ask all again |
| A holder that was cut off cast one real vote as its hold ended, and took all later signatures for its own | The sweep: 1 of 720 seeds | Only views that this run has reached are excused, and no draft |

**Wrong guesses.**

- We first had a holder join anew only if it counted under `q` own records, so that no liar could disturb it. That is the
  fork among six. Joining anew at every withdrawal would let `f` liars keep it out by turns, so only the first is free.
- Then seed 10000119 took 65.4 s. Two nodes had been exposed before anyone joined, and their withdrawals still cost a
  second joining on links of 1.9 s. A holder now ignores those that were in doubt when it joined: 54.1 s.
- Marks for holders, with a random id for each run, looked simpler than listing votes. But a witness without its folder
  has no marks, and a snapshot from within a hold has the id.

**What stays.** Among `3f`, a witness that missed the end of the lost history may expose only `f` nodes. The rest are then
a quorum with their own records, and go on from all that the witness knows. Release 0.5.0 stopped there, and so also
stopped for a third that lied. The two look the same, and we chose to go on. One old story is of this kind: among six,
two laggards and two witnesses with only marks. Its batch cannot have been final, and
`such_a_quorum_goes_on_if_none_of_it_has_more_than_marks` now asserts that they go on.

**Tests.** `so_it_does_after_they_have_restarted_in_the_hold`, `so_it_does_from_an_address_that_no_one_knows`, those of
`draft_memory.rs`, and the `OfDrafts` witnesses of the sweep.

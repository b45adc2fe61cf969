# Liars use the rule that spares the lured to get good blocks rejected

Date: 2027-01-08 · Kind: bug · Crate: planner · Status: undone

**Found by** a tester (a model that wrote none of the code), on seven real nodes with modelled processors. **It is open:** the fix was undone.

**How it showed.** Four honest lanes read 700 ms and one 300 ms. One liar approved at 145 ms, and another only hinted that. The block was rejected as `unavailable`, in 3 of 16 tries. No dispute opened, so no liar paid.

**Cause.** The approval had `f` others near it, so [L9](lured-among-four.md) took it for lured, and the four could not report over 319 ms. They correct that far only where R3 surely spares them, which takes `f` reports on their side.
The liars gave one. After 20 s all four passed.

**The attempt (`10b4294`).** Every honest lane that has seen the approval stays under its limit, so a report at the limit is safe from them too.
So a lane that would vouch anyway signed there, once the approval had been the lowest for 8 s, and the reports above it and `f` liars together were short of a quorum.
The tester's script rejected 4 of 10 blocks before, and none of 10 after.

**Why it was undone.** I had proved only that the lane which corrects is safe. The next tester let an honest backer vouch first, and [got it slashed](dragged-down.md).
A guard for that backer brings the rejection back whenever liars wait for one honest approval. So the rule would have stopped no liar, and let lanes move threefold on fewer reports.

| Also weighed | Why not |
|---|---|
| Sign the own reading after 20 s | It slashes the lured machine that L9 is for |
| Ask for fewer than `f` reports on its side | A second liar's high report undoes it |

**Test.** `known_issue_a_liars_low_approval_does_not_make_the_rest_give_up`.

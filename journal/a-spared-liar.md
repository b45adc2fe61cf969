# Liars used the rule that spares the lured to get good blocks rejected

**Found by** a tester (a model that wrote none of the code), on seven real nodes with modelled processors.

**How it showed.** Four honest lanes read 700 ms and one 300 ms. One liar approved at 145 ms, and another only hinted that. The block was rejected as `unavailable`, in 3 of 16 tries. No dispute opened, so no liar paid.

**Cause.** The approval had `f` others near it, so [L9](lured-among-four.md) took it for lured, and the four could not report over 319 ms. They correct that far only where R3 surely spares them, which takes `f` reports on their side.
The liars gave one. After 20 s all four passed.

**Fix.** Every honest lane that has seen the approval stays under its limit, so a report at the limit is safe from them too. Only those who signed before they saw it can count against it.
A lane that would vouch anyway now signs there, once the approval has been the lowest for 8 s, and the reports above it and `f` liars together are short of a quorum.

| Option | Why not |
|---|---|
| Sign there at once | A lane that lags by a height would sign beside honest reports that are on their way |
| Count 8 s from the block's last answer | Liars' passes would put that off until the lanes give up |
| Ask for fewer than `f` reports on its side | A second liar's high report undoes it |
| Let a reading over `back_limit` do the same | Liars would choose the time of a block that may be too long |

The tester's script rejected 4 of 10 blocks before, and none of 10 after. The slowest took 10 s.

**Tests.** `a_liars_low_approval_does_not_make_the_rest_give_up_on_a_good_block`, and the planner's `a_low_approval_is_heeded_after_8_s…`.

**Cost.** If leaders censor honest reports for 8 s while a lane lags, that lane shares the risk of the lured approval. From seven validators, liars can add a lower approval to begin the 8 s anew, if an honest hint is near that too.

# Among four, a liar could lure a machine into a slash

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

**Found by** a model's review of [company among few](company-among-few.md), and shown by tests of the lane and the planner.

**How it showed.** A machine reads a block of 600 ms as 130 ms, a liar copies its hint, and a third validator is unheard for 4 s. The machine signs as the larger camp.
The liar then objects, the third returns, and three reports slash it.

**Cause.** The lane that signs cannot tell this from being right beside one outlier and one dead validator, where P7 needs its approval. We had concluded that no rule could help.
That was wrong, since a slash among four also takes *both* other honest reports, and those lanes can see the liar's old hint.

**Fix (L9).** An approval that `f` others have been near, in hints or reports, has an honest validator in its camp. No lane reports over `slash_factor` times such an approval while that is at risk.
It corrects its ratio where R3 surely spares it there, and otherwise stays out of a dispute. Among four the lured approval itself makes the corrected one safe, so the block is accepted and the liar slashed.
Liars alone are one too few to earn this for a lying backer.

| Option | Why not |
|---|---|
| The larger camp never signs | One refusal beside one dead validator got good blocks refused |
| Wait until the third validator counts as dead | It can come back |
| Spare every *hint* that has such company, in and out of disputes | Among seven, two liars and one noisy machine would move all the others on ordinary blocks |

My first version acted only in disputes. A liar who hints between the camps can get both other lanes to approve first, and object afterwards. The tester once saw such a slash, at 435 ms against 1,366 and 1,421.

**Tests.** `nor_does_it_before_the_dispute`, `a_lane_does_not_help_to_slash_one_whom_liars_may_have_lured`, `where_that_would_risk_its_own_stake_it_stays_out`, and the planner's `lanes_among_few_are_told_of_an_approval_that_liars_lured…`.

**Cost.** A lying backer is spared if an honest machine has hinted near its claim. A lane that finds such a block overlong stays out, so that dispute can end in `no-quorum`.

**What is left.** From six validators on, enough honest lanes can sign before the lured approval and `f − 1` more reports are logged. `known_issue_no_bare_quorum_lets_liars_lure_an_approval` shows the lure.
Among four they must sign in the moment before that approval is logged, or while a leader censors it.

## Liars who second a wrong executor

`invalid` had no doubt of its own, so it took the least company: a margin of 6, which fell to 1 in a large network. Liars got that for one block in 32. It now has a doubt of 14.
That takes a margin of 14, or two-thirds of the seats, and no wait lowers it under 6. Liars reach 14 in about one order of 8,000, and it helps them only until honest approvals are logged.

It cannot be closed where the front is a sample: the lane then sees just what it sees on an invalid block whose other checkers are slow. Waiting for over `f` voices would take hints from 301 validators, and only 96 may give one.
Up to 96 validators it could wait for them, but then one free hint of `invalid` would have to make the planner seat two-thirds of the network, on any block. `known_issue_no_order_lets_liars_second_a_wrong_executor` shows what is left.

**Test.** `liars_who_lead_an_order_do_not_make_a_wrong_executor_object_before_the_honest_are_heard`. **Cost.** Where liars cover for an invalid block, its dispute can open up to 14 s later.

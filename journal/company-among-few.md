# Among few, liars alone were company

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

**Found by** a model's review of the lane, and shown by two expected-to-fail tests. The overlong block was found by the `cartel` simulation, once in 17,600 among seven.

| How it showed | Cause | Fix |
|---|---|---|
| Liars who copied an outlier's hint got it slashed, among 4 to 7 | A block had `f + 1` seats, so its other voices could all lie | A lane needs `f + 1` other voices, or a margin of 6, and no wait lowers that. The planner seats `f + 2`, and `f` more once voices disagree |
| An executor that was wrong twice alike objected if one liar seconded it | `invalid` took one voice after 2 s, and none beside ten objections | It needs the same company as an approval, counted from behind the backers. Without it a lane passes, and B6 ends the block |
| A block of 4 s was accepted | One honest machine read it as 2.9 s, and with the liars made `f + 1` approvals. The objectors' hints at 3 s were *near*, so they were its company | A long approval needs over `f` voices under `overrun`. Two honest machines must now both misjudge it |
| Liars could make an outvoted lane correct its ratio away from the honest | With `f + 1` reports, R3's safe bounds are the extremes, which liars set. A lane at 0.8 s went to 1.45 s, and opposed a good block | It moves only toward most voices |

**Tests.** `liars_who_copy_an_outlier_in_a_small_network_are_no_company`, `one_liar_cannot_make_a_wrong_executor_object`, `camps.rs`, and the planner's `a_small_network_seats_more_others…`.

## A bare quorum

With one of four down, a lane may hear one voice for it and one against, and either may be the liar's. After 4 s it signs an estimate that neither can slash, which exists for camps up to 3.7 times apart.

| What failed | Mend |
|---|---|
| Among seven, two liars and two low readings outvoted the other three for good: 2 of 6,000 blocks late, and one rejected | An outvoted lane looks for company again after 8 s |
| With no common ground a lane passed. One refusal beside one dead validator then got good blocks refused, in most of 19 failing fault tests | The larger camp signs its own reading |
| On slow heights the objectors' pass came too late for the minute | It comes three heights sooner, and the planner asks ahead for their company |

So a slash among four still needs a machine that is far off, a liar who copies it, and a third validator unheard for 4 s. Far off means over 3.7 times, or over twice where meeting would cost the block its vouch.
That lane can do no better: it sees just what it would see if it were right and the other one lied. But [the others can](lured-among-four.md).

## Is correcting a ratio true to the requirements?

A report is meant to be the validator's estimate of the median checker's time. Other checkers' times on this very block are the best evidence of that, and the report's time and probe stay as measured, so no length or trim moves.
It cannot pass an overlong block, since a lane corrects only a reading that was within `overrun` already. It can spare a liar whom that one report would have helped to slash, which gives way to sparing the honest.

## Cost

Networks of 4 to 7 run each block once more: a half more work among four, and a third among seven. Their median wait rose by 0.1 to 0.2 s, and the longest of 6,000 on calm noisy machines fell from 10 and 17 s to 6 and 4 s.
With `f` lying backers and `f` validators down, an invalid block can now end as `unavailable` with no dispute, so its backers are not benched.

## What is left

In 18,000 blocks for each setting, on noisy machines with a lying third, one good block was rejected: among seven, with censors and hints at 40%. [That is mended](the-seventh-voice.md).
Four with one silent and blocks of 0.8 s, which is beyond the envelope, had 4 late, by under 2 s. None of 5,280 blocks of 4 s was accepted, too few to show a gain.

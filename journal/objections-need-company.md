# From 18 validators a slower processor objected alone

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: replaced

**Found by** a model's review of [the fix for fewer](objecting-alone.md), and shown by an expected-to-fail test. A simulation of 22 and 40 validators, half of them four times slower on the blocks, then slashed 3 and 6 honest ones in 12 runs each, with no liar.

**Causes.**

| | Fix |
|---|---|
| A machine that passed its test block objected at once, unless over `f` voices or a majority of the seats were against it. Among 900 the front cannot even hold `f` | Every objection needs company. The rules on sound machines and their waits are gone |
| Refusals, and times of 2 to 3 s, were company. Their authors later corrected their ratios toward the quicker camp, and so helped to slash the objector | A refusal is no company for it. Nor is a time under `overrun`, once an honest lane must be far below |
| Its margin began at the first near voice, so liars could choose the place | It begins behind the leading far voices, and a silent position ends those. This also holds for `invalid` |

**How much company.** An honest backer has waited for six other voices. So with at most six voices far below, the backers lie, which took luck in the order. The seconders add a margin of 3, so liars need the same 6 as for any approval.
With more voices below, the objection needs full company. So it does before the backing: early objections also kept 5 of 150 bad blocks from being backed, and their backers from a slash. Beside a dispute or a backlog, a first objector's hint has the next positions run the block before anything else.

The longest wait in seconds on six seeds, in a storm of 100 runaway blocks a minute on 90 validators, where everyone is a lying backer:

| | |
|---|---|
| Before | 55 to 57, and 84 on one |
| Full company always | 179 on the test's seed. `runaway-flood` took 65 s |
| The margin of 3 always, with seconders first | 56 to 115, four late |
| One seconder anywhere | 52 to 60 |
| **The margin of 3, but one seconder while over three disputes are open** | 52 to 56, and 114 and 134 on two (at a `slash_factor` of 2.2; the others are at 2) |

That storm is at the edge of its lanes, so slower openings in its first seconds decide it. Three tests of storms and backlogs pass or fail by small changes in who is asked to second, and I tried six such rules before one passed all.

**Tests.** `nor_does_such_a_processor_object_where_only_backers_are_heard`, the two after it, `nor_does_one_of_more_cost_those_a_stake_who_run_out_of_time`, and the planner's `an_objectors_hint_has_the_next_checkers…`.
Four tests that demanded an objection with no company now give it some.

**Cost.** A dispute about an overlong block opens a round of hints later. In two minutes of `understated` at 900 validators its median wait went from 4.6 to 4.7 s. Floods beyond the fault budget are late on more seeds, as the table shows.

**What is left.** In a storm one liar's hint will do, if liars back a good block and at most six voices are heard before the slower processor has run it for 3 s. `known_issue_nor_does_it_on_one_liars_word_in_a_storm` shows that.
Outside a storm the same takes an order that liars get for one block in 64.

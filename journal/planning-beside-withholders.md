# Three faults of the planner beside a third that withholds

Date: 2027-01-09 · Kind: bug · Crate: planner · Status: stands

**Found by** tracing `silent-objectors` once [its disputes were few](objecting-third.md), and by [a scenario](objecting-third/changing-cartel.toml) in which a third
changes its attack at the target's size. A tester had reported late blocks in such a run. Ours had 44, of up to 121 s, on seed 54, and 128 s on seed 1. Figures are simulated.

## The silent were excused

Each dispute of a storm adds to the grace before a validator counts as late, since a lane that switches between long runs is hard to forecast. With 22 disputes that was over 9 s,
and the planner still counted on 887 of 900 validators 17 s into the attack. So the slowest honest lanes were asked late, and blocks waited for seats that liars held.

A lane with only short runs is heard after each of them, in whatever order. So short disputes no longer excuse one that has long been unheard.
By itself that took the longest wait from 90 to 27 s. Test: `many_short_runs_do_not_excuse_a_validator_that_is_never_heard`.

## Disputes waited behind younger blocks

One undisputed block of 15 s was enough to limit disputes to a sixth of the time. At the target, seats alone fill the slowest honest lanes: 57 × 1.3 s × 41 runs ÷ 683 × 2.24 is all of their ten.
Disputes sat at 680 of 682 reports for a minute, while those lanes ran new blocks for which others could have stood in.

| Longest wait | Changing third, seed 54 | Heavy blocks at 900 | Heights of 2 s at 900 |
|---|---|---|---|
| The loan and a sixth | 121 s | 75 s | 60 s |
| Charge the loan by the share of lanes held, and allow a third | 43 s | 208 s | 50 s |
| A short block's dispute passes younger blocks | 94 s | 200 s | 51 s |
| And those up to 10 s older | 43 s | 177 s | 50 s |
| **The same, only while the door is open** | 43 s | 75 s | |

The last two columns had a looser limit of floods than was kept, and all rows but the first cell had reserves. Once blocks wait at the door, their ages say nothing, and favouring disputes starves that line.
Test: `a_short_blocks_dispute_needs_no_loan_to_go_before_blocks_of_its_own_age`.

## Stand-ins came one round after another

A runaway block waited 84 s with 82 of 140 answers. Its silent seats were liars who answered newer blocks, so each round of them was given up only after 27 s, and busy lanes deferred its long runs.
From an age of 22 s, the first four margins of its order now run it at once, and the front grows as its time shrinks. With the first mend, that took the longest undisputed wait from 110 to 31 s.

**The first version fed an overload.** It could take half of all lanes. On seed 1 every block grew 22 s old and then cost twice the runs: verdicts fell from 57 to 46 a second, and the longest wait was 116 s.
Reserves are now at most half of the validators, and only for a block three times as old as the median, or one of eight at most. Seed 1 then takes 54 s, and seed 54 takes 43 s.
Tests: `ever_more_reserves_run_an_old_block…` and the one after it.

## What is left

That scenario is close to the lanes' limit: its median block waits 11 s. A harsher one will be late.

**Later.** `c4475039` was [undone](backers-far-down.md#undone), and with it the order of disputes by their blocks' ages, the end of a tie at 40 s, and its change to the wait for an objection.
All three are back, and [a late dispute](late-dispute-without-a-quorum.md) now ends sooner too.

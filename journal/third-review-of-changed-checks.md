# Third review of changed checks

Date: 2027-01-07 · Kind: review · Crate: ci · Status: stands

A reviewer (a model that wrote none of the code) read the existing checks that changed in `86d7852..d287ead`, and the restorations in `48dc28e`. It built and ran nothing.
No fault test had its seed, workload or time limit eased, except as listed here.

## Looser without need

| Check | What was lost | What to restore |
|---|---|---|
| The audit's `needs_no_margin` | **It can hide a breach with at most `f` liars.** It adds the most backers that could be willing to the liars, and so counts twice a liar who is one of them. Among four, one equivocator excuses any undisputed acceptance after 12 s, even as the block's only willing backer. It also counts liars who are down, and backers who were never asked | Record who approved each bad block. Excuse only if over `f` distinct validators approved it falsely, and none approved honestly. Test that a lone liar who also backs is a breach |
| `known_issue_a_lone_file…` | Deleted again after it was restored. File times indeed cannot show it. But its case, an old record of 0.2.0 beside a whole journal, is now in no test that I found. The two new tests lose, copy or cut the journal | A test on 0.2.0's folder that writes back only the record, and asserts that the node does not count as intact or keeps its later votes |
| `a_block_waits_for_silent_validators…` | Its good block of 400 ms became one of 1,001 ms, which P7 does not protect. That was forced. But `so_it_has_if_the_silent_answer_other_blocks`, which took the good block over, passes on a rejection too | Assert an acceptance there. Run the case of four with a hint at 400 ms as well, and expect an acceptance |
| The Python audit's `approvals` | B5's new case is allowed for every verdict of protocols 2 and 3, which never had it | Allow it only if the record has a header of version 4 or more. Add a case of version 3 to the unit test |
| `a_node_vouches_for_its_record…` | The log jumps first for all three claims. Only `Trusted` needs that | Jump only for `Claim::Trusted` |

## Looser, but forced

| Check | Change | Why it holds |
|---|---|---|
| The audit, on seeds 107 and 10002319 | An invalid block is accepted, and now excused | By the authors' reading of the logs, two of four lied. That is beyond the budget, and B5's cost is recorded. The excuse must still be narrowed as above |
| `approvals`, under protocol 4 | Over `n/3` approvals within `back_limit`, after 12 s | `n/3` rounded down is exactly `f`. It counts the 12 s from the logging, since verdicts hold no time of backing. It checks neither the `q` answers nor the opposers. The ledger's tests pin all three |
| `a_valid_block_whose_data_some_lack…` | Accepted at 400 ms, and `unavailable` at 1,001 ms | B5. Both outcomes are exact, within the same minute |
| `those_who_look_alive…` | The 12 s now hold for a further slash | D3. A new test pins the first slash at 28, 40 and 47 s |
| `liars_cannot_draw_most_validators_away…` | A witness may move, up to the factor from a logged approval | P6: leaning made planted slashes rarer. **An approval that is signed but not yet logged has lost its guard.** No known issue says so. Add one, with a test |
| `where_no_block_has_been_right_yet…` | Six voices and 14 s, for three and 9 s. At once takes 14, for six | P6 before P5. Add a case in which five voices bring no objection |
| `a_handover_from_before_a_reset…`, `a_record_that_was_left_out…`, the `reset` drill | They run `trust` after `reset` | `reset` no longer begins a history. Workloads and assertions are the same, and one test asserts more |
| `an_earlier_releases_record_stays…` | A journal lies beside the record | A lone record now counts as a copy, which favours P2 |

## As strict, or stricter

| Check | Judgement |
|---|---|
| The fault simulation's `losses.rs` and `progress.rs` | Stricter. The old account stays. The plan's account can only add debt, or deny a `trust`. The limits are the same |
| `fault-seeds`, `seeds.rs` | Stricter: five more seeds must pass. Seed 10000119 takes 57 to 71 s over other draws of its plan, so it passes by luck. Seed 10000023 is still excused |
| `drawn_rules.rs` | Stricter. No seed may lack its quorum |
| `resets_begin_no_new_history…` | Stricter: the old case, and two more |
| `a_handover_that_was_lost_by_trust…`, `nor_does_noise…` | Former known issues, with the same workloads |
| `a_few_censors_in_a_row…`, `beside_a_harmless_camp…`, `a_block_whose_cheap_opening…`, `lagging.rs`, `test_client.py` | Stricter |
| `tests/network/main.rs` | Stricter. It waits for every thread, within the same limit |
| The calibration example's `was_safe` | Exact now: `f` other reports and its own leave under `q` against it |
| `encodings.rs` | A new digest for messages of version 3, which 0.4.0 is the first to use |
| `a_lie_that_a_backlog_is_hopeless…`, the store's `complete`, `outbox.rs`, `eras.rs`, the mesh, the bench, the simulator's log and hardware | As strict. New knobs are off by default |

No new test asserts nothing.

## New known issues

| Test | Judgement |
|---|---|
| `nor_does_a_stuck_lane_delay_one` | It fails on lateness first, which would hide a rejection. **Assert the acceptances first** |
| `no_order_lets_forgers…`, `no_order_lets_liars_second…`, `no_bare_quorum_lets_liars_lure…` | Any output satisfies them, even a pass or a safe report. Fail only on the unsafe report. The first two watch for just 1 s, so a delay would look like a fix |
| `a_wiped_node_that_meets_a_lost_handover…` | It fails for its own reason. A node that joins nothing would pass, so also assert that the log grows |
| `so_it_has_if_those_who_vouch…` | It fails for its own reason. Any verdict would pass, since the log cannot tell which is right |
| `nor_does_such_a_processor_object…`, `a_second_trust…`, `hints_at_a_third…`, `a_lie_about_a_wait…`, `a_lie_about_waits…` | Right outcome, own reason |

The older known issues that remain have the same bodies. The README still says that a minute's backlog is late "by up to 3 s". The authors measured up to 25 s, on 9 of 30 new seeds.

## The six restorations

| Check | Judgement |
|---|---|
| The planner's backlog on both fixtures | Restored |
| The draws of `slash_factor` | Restored: the old 300, and 100 from 2 |
| The last step of the hostile logs | Restored. After the step of 1 µs only fresh disputes may be open |
| The wait under silent objectors | Bounded at 260 s, which fits the README's four minutes |
| Lines of 500 kbit/s | Restored, as an expected failure. It takes "no progress" for lateness, since the log stands still for 90 s. So a halt for good would satisfy it too |
| The lone overwritten file | Restored then, and deleted since. See above |

Of what the second review left undone, the judge no longer rests on `is_ready`, and the alarm is raised. This range adds no planner case with all 64 places taken.

## What followed

Each change that this page asks for was then made. [Another reviewer](fourth-review-of-changed-checks.md) has checked them.

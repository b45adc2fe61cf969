# Fifth review of changed checks

Date: 2027-01-08 · Kind: review · Crate: ci · Status: stands

A reviewer (a model that wrote none of the changes) read every test, fixture, audit and CI script that changed in `2a7074d..2d077b5`, where [the fourth review](fourth-review-of-changed-checks.md) ended.
It also took ten fixes out and ran their tests. Nothing changed in `lab/` or `scenarios/`.

## Too weak, and mended

| Check | What was wrong | Now |
|---|---|---|
| `a_machine_that_spins_once…` | No lane objects without seconders any more, so it did not need the guard against hiccups | Three liars second it. It fails without the guard |
| `a_repeat_is_not_dropped…` | No repeat began | It waits for one, and asserts that. It fails without its guard |
| `nor_beside_others_of_its_kind…` | It passed without `9b7a311` | It also has 13 and 22 validators, where the old lane objects in both of its cases |
| `known_issue_nor_does_it_on_one_liars_word_in_a_storm` | It failed without a storm too, in a front whose other positions were gone | Those are silent, and it first asserts the right outcome without a storm |
| The two tests of exact counts in `sim/tests.rs` | At the default factor they gave up counts in all eleven cases, though nine meet them | Those nine are asserted at both factors |

## Looser by design

| Check | Judgement |
|---|---|
| The other two cases of counts | **A cost of `slash_factor` 2.2.** Beside a withholding sixth, one of four bad blocks' backers escape. Beside a third that claims lanes, six blocks go unbacked, where the limit is three. Both keep their old counts at 2, and the promises at 2.2 |
| `camps.rs`: 2 became `slash_factor` | Forced, since a slash goes by that. Two cases at the new edge were added |
| `known_issue_no_order_lets_forgers…`: 190 became 170 ms | Forced. The old case still shows the bug on a network that keeps a factor of 2 |
| Four tests of objections in `checking.rs` | Forced: they demanded an objection with no company. With seconders, their waits are as short or shorter |
| `a_slowdown_that_the_probe_hides…` | Unchanged, but it holds only for lack of seconders. With three lying ones the machine objects, since the test block's time no longer counts. The README's row on liars who back and hint against a good block covers that |
| `an_empty_page_does_not_make_old_handovers_news` | Removed with the old books that it kept. Its successor is stricter |
| The end of `known_issue_a_wiped_node…` | It now trusts two nodes again before it asks for growth. That part is not reached while the bug is open |

## As strict, or stricter

| Check | Judgement |
|---|---|
| `fault-seeds` has no late seeds | Stricter. Seeds 214, 10000023, 10000119 and 614 wait 48.7, 53.7, 57.2 and 58.9 s. The third passes by its draw, and [its cause stays](runs-that-could-not-matter.md) |
| Narrow links | Stricter: five shapes have 5 s again |
| Both audits | Stricter: no honest approval is excused by a small sample, and streams are held to penalties and alarms |
| Fixtures that are pinned to a factor of 2 | As strict: they keep their old values, digests and vectors. Edges that moved to 2.2 are still exact |
| The messages' digest | One more value of `Standing`. Version 3 is in no release, so it need not be raised |
| `as_if_never_copied` | As strict. Its control shows that the files of both releases still pass for originals |
| `piles.rs` | Stricter than the expected failure that it replaces: whole nodes, and a recovery |
| `approve_waits_for_a_node…` | Stricter: the motion shows only after the command has asked for a current node |
| 35 known issues | All fail on their own assertion. Those on an era's last batch, a newcomer and an even split pass with the trigger left out |

No promise in the table of `docs/promises.md` changed. Its excuses now follow the audits' code.
One assumption is wider: a node that knows better had to answer "within 3 s", and now has to get through "while they listen". Nodes that all answer each other do not listen at all. The README still lists that case as a bug.

## Tests without their fixes

| Fix | Tests that fail | How |
|---|---|---|
| `e816620` | 4 of 5 | No room for a self-test, a pass on a good block, a ban, and the wrong order. `missing_data_does_not_set_a_shard_back` guards the other side, and passes as it should |
| `7455b38` | 4 of 4 | The read holds the HTTP thread, the stream goes on, `status` times out, and it advises lanes |
| `0cfc0d4` | 4 of 4 | Wrong exit codes |
| `f1942e3` | 1 of 1 | The old books are kept. Only the lines that make them again were taken out |
| `90083fc` | 2 of 2 | `FileNotFoundError`. With only the two later checks out, the note goes back and a true proof is called false |
| `b7e6083` | 3 of 3 | No check notices the doctored record |
| `0f5c3da` | 1 of 1 | It signs beside ten forgers |
| `77c27b6` | 1 of 1 | The copy becomes ready |
| `475b43e` | 3 of 3 in `piles.rs` | The batches in memory grow |
| `9b7a311` | All but one of its new tests that are no known issue | The one is mended above. The old lane needed two unused fields and its `approved_us` to run them |

Each fix has a journal entry with its finder, symptom, cause, fix and test. That of `77c27b6` is the last paragraph of [another bug's](backups-without-lock.md).

# Review of the tests and checks that changed in 0.6.0

Date: 2027-01-09 · Kind: review · Crate: ci · Status: stands

A reviewer (a model that wrote none of the changes) read the changes to existing tests, audits and checks in
`git diff 9accc8ae 2125b221`. It built and ran nothing, so the restorations are untried. Ten changes are looser.

## Looser

| | Test or check | What was lost | Restoration |
|---|---|---|---|
| 1 | Execution, `a_burst_on_a_slow_store…` (new, then changed in `387efab6` and `43a01da5`) | It failed behind the real door. Its limit went from 55 to 60 s, and it lost bursts of 24 and stores that take 28 s, 29 s or hang. The two known issues pass if any one case is late, so they bound none. Five blocks on those stores are run nowhere | Restore `1..=29`, `Hanging`, `[5, 12, 24]` and 55 s. Exempt only the pairs that fail, and assert of each that it does. Judge the two stores of `forty_shards…` singly too |
| 2 | Checker, `deadline` | A 422 is excused if its shard is shut after any handover. That includes a shard that is added after the first handover, and a block that was refused minutes before a retirement | Require a `retire-shard` change for that shard, and excuse the block only if it had waited at most 60 s with a quorum by then |
| 3 | Simulation, `seeds_with_reforms…` | Seed 70 failed, and all three seeds got a second try that is 30 s longer. The first try must still keep every promise | Assert `handovers(&Plan::new(seed)) > 0` again. If 70 still fails, mark it alone as expected to fail, and keep its longer run as a further test |
| 4 | Scenario liars (`ef6cb52e`) | The old gang was wrong, since three of seven are outside the promise. But the new cap is the last set's `f`, from the moment a vacating is proposed. `small-growth` then has one liar where ten validators bear three, and seven bear two | Draw up to `Backers::most(rules)`, and skip only a candidate who would make over `f` in a coming set. The rule for a node that first sees a block after the change can stay |
| 5 | `planted-bugs` | The unread lock must cause a breach of safety, which is stricter. But it has chosen seeds, and nothing plants an unread `voted` any more | Keep the old "a signing record that is not read" beside it, with its seeds and pattern |
| 6 | CLI, `a_node_whose_child_shows_nothing…` | Its three peers run this release, so `has_lost_its_quorum` passes it without any proof of the switch | Stop node 1 by signal once its child runs. After the handover kill 2 and 3, resume 1, and require `SWITCHED` in its log |
| 7 | Browser, `shards` | The order of the page's rows is no longer checked, and any wait over 1.9 s too long passes. `truths` checks only a first and a last row | Assert that the rows of shards in use descend by their own waits. Bound `added` by the outage's measured length |
| 8 | Simulation, `checks/eras.rs` | Every guarded report is exempt from the check of its seat. Only the product's own `signer_of` is left | Require its author in some set between `logged_us` and `closed_us`, as `reports_without_a_say` does |
| 9 | Planner, `others_stand_in_at_once…` | An exact list of 37 became its first three and a length under 40 | Assert `seated == net.net.order(block)[..N]`, with `N` fixed |
| 10 | CLI, `faulty_chain.rs` | It lost `EVEN_UNITS`, so its panic, hang and lack of memory no longer take that path on real nodes | Make it a const parameter, which is false only for `every_fault` |

## The rest

"Intended" means that the test follows an intended change of behaviour.

| Test or check | Judgement |
|---|---|
| Simulation: operators | Stricter. They take the worst acceptable folder, and continue in more cases, without losing a verdict |
| Simulation: excuses | Stricter. Only shunning across a fork is left of those for strays |
| Simulation: log time | Stricter for a usual step, and the same across the outage. Another step may exceed 3.5 s only as real time does, plus 0.95 s and 1%. The old check was wrong there |
| Simulation: draft votes are not checked for conflicts | Intended. A dropped draft's views may be used again |
| `thirds`: `Recovered` for `Continued` | Stricter. It needs no operator and still loses nothing |
| `censors`, seed 0 | Stricter. The patient run keeps its bound, beside a strict run that is expected to fail |
| Former known issues: three seeds, two of witnesses, two of holds, slow disks, a growth with liars | Stricter. Two seeds pass by a drift of timing, and why slow disks pass is untraced |
| Ordering: among six, witnesses with only marks | Intended. See the notes |
| Ordering: false strays became false withdrawals | As strict, with the same deadlines |
| Ordering: `a_node_does_not_finalize_the_rival_of_its_last_held_vote` is deleted | Intended. Held votes no longer exist |
| Ordering: `rejoin`, `listening`, other `holds` | Intended. Holders draft, a first start is held, and the hold's clock needs views that end |
| `pieces`, `no_leader_can_put…`, API `lagging`, `turns`, `noise`, the test machine | As strict. Only set-ups or interfaces changed |
| Pages: `refuse` | Stricter than 0.5.0, which asserted no outcome. One of two clients may still hear `late` |
| Pages: `a_shard_of_bad_blocks…` | As strict. It has eight blocks for six, and retries a 503 |
| Execution: `a_block_that_waits_in_a_moving_line…` | Intended. A source gets 30 s for 10, and the boundary is still exact |
| Execution: `hanging_sources_take_few_places…` | Intended. The shared cap is gone, and the count is still exact |
| Execution: changing hardware, a hang in a destructor, a spinning worker | Stricter |
| Execution: noise of up to a fifth, and the bench's losses | Intended. The old assertion on noise was the bug |
| Execution: `slices_that_other_lanes_slow…` | As strict. Its bound is tighter, but its clock is now scripted |
| Ledger: `seats`, `seat_plays`, `margins`, `golden`; the planner's added seat; the canvass | Intended. `seat_plays` also checks plain reports, and the bench at each height, where only the stakeless may exceed a third |
| Ledger: `and_a_wait_for_a_rescue…` | As strict. It counts the same 28 s from the class, where the dispute used to open |
| Both audits: a block's judges | Intended. See the notes |
| Both audits: honest plain reports. Checker: `window` | Stricter |
| A summary's silent newcomers | Intended. The audit's excuses are unchanged |
| Switching's stand-ins, hidden marks, and `trust_three` | As strict. A real predecessor leaves no mark of this release, and `mishaps.py` checks the refusal that `trust_three` avoids |
| `switching-0.4.0`, `fault-seeds`, `links-900`, `lab.upgrade`, `alerts_test.yml`, browser `hang`, the follower's pairs of answers | Stricter. A shallow clone now fails the first |
| `own-chain` | As strict. What it skips is new, and runs in `chain-faults` |
| `relapse.py` (new) takes either kind of doubt | As strict. A restored node that becomes ready still fails it |
| CLI `holds` and `followers` | Intended. A restored node now fetches the witness's batches, and folders that lack one are still refused |
| Exit codes of changes, `--unpinned`, 503 for 404 in a halt, a roster's bad keys, texts, digests | Intended. The removed cases are in new tests |

## Notes

- **The story of six with only marks now asserts the opposite.** The argument holds: four intact records never voted for
  that batch, so it was never final. But the same decision adds `known_issue_a_third_that_missed_the_end…`, in which
  history is replaced. By its author's reading, 0.5.0 stopped in some such cases. That is a loss of safety, which the
  known issues must state.
- **The checker takes a dispute's word for `grown`.** One of protocol 6 that wrongly lacks it is judged by the old, smaller
  set. It also accepts a leaver's plain report. Neither is looser than before, and the Rust audit has neither gap.

## The testers' scripts, ported from 0.4.0 to 0.5.0

The first five differ only in release numbers, and their harness also runs `init` for 0.5.0. Whether each showed its bug
before the fix is the author's result, from one run.

| Script | Does the trigger remain? |
|---|---|
| `dead_node_completes_the_switch`, `late_upgrader_stays_on_old_release`, `previous_rereads_config` | Yes |
| `leaver_counts_as_ready` | No. The steps remain, but it passed before the fix. Only the original is evidence |
| `switch_never_signals` | No. Only a signal to 0.4.0 repeats the rules. Only the original is evidence |
| `one_start_ends_the_way_back`, `previous_exits_2_on_busy_socket` | Yes, by their own descriptions. The reviewer had no originals to compare |
| `trust_before_switch_bricks_node` | No. It lost `--accept-loss`, and passed before the fix. The reviewer had no original |

## Not read

Most new test files, the digests in `golden.txt` and `vectors.json`, and the product's changes, except where a judgement
needed them. Inline test modules were read only if they are named `tests` and lost or changed a line.

## What was done about the looser ones

The authors made these changes, and the reviewer has not read them.

| Check | Now |
|---|---|
| A burst on a slow store | The strict form is back, and expected to fail |
| The checker's `deadline` | It needs a retirement of that shard, and a refusal within the minute. It does not compare the two times |
| `seeds_with_reforms…` | As in 0.5.0. Seed 70 passes again |
| The liars' gang | Drawn whole, without those who would exceed `f` in a coming set |
| `shards.test.js` | It checks the order, and bounds the added time by the test's own length |
| Guarded reports in `checks/eras.rs` | They need a seat in the block's life |
| `others_stand_in_at_once…` | The exact list |
| An unread `voted` among the planted bugs | It is back, with its seeds and pattern. It only ever halts the log, so for it alone a halt is the catch |
| `a_node_whose_child_shows_nothing…` | `so_it_does_from_one_peer_that_proves_it` has the steps above |
| Even units in `faulty_chain.rs` | They are even again, except in `every_fault` |

# Second review of changed checks

Date: 2027-01-07 · Kind: review · Crate: ci · Status: stands

A reviewer (a model that wrote none of the code) read the existing checks that changed in `9fd8baa..3b572a9`, outside `crates/frozen`. It built and ran nothing.

## Looser without need

| Check | What was lost | What to restore |
|---|---|---|
| `fault-seeds` | Seed 10000023 passed, is now late, and joined `--known-late` in an unrelated commit. Its lateness is untraced | Take it off the list, and mend it |
| The fault simulation's `needs_trust` | Its excuse, and now its playing of `trust`, rest on the product's own `is_ready`. A bug that keeps nodes unready excuses itself, after any lost record | Also count as serving each machine that the plan kept running |
| Planner, `a_backlog_that_can_keep_its_minute…` | Its one free place is now the eighth, where nothing overtakes. It cannot see a backlog overtaken too early | Run it on `Full::all_but()` too |
| Planner, `a_leader_keeps_a_waiting_block…` | Its shard has spare places, so the ledger never calls it busy | Add a case with all 64 taken |
| `drawn_rules.rs` | A third of the draws put `slash_factor` at 1.6. All under 2 are now discarded, so no lower end is tested. Running networks keep such factors | Keep the old 300 sets, and add draws from 2 |
| `a_file_that_is_overwritten_in_place…` | The known issue overwrote one file. Its passing namesake overwrites the whole folder, and the lone file still passes for an original | The lone file's case |
| `hostile.rs` | Every block gets a further window to close, though only a dispute that has just opened needs it | After the old step of 1 µs, assert that only those are open |
| `with_hot_shards_on_slow_disks…` (new) | It failed at 500 kbit/s and was given 1,000, with the cause unknown | The first workload, unless arithmetic shows that the line is full |

## Looser, but forced

The design ranks final verdicts (P2) first, then P6 and P7, then the minute (P5), then punishment.

| Check | Change | Rule |
|---|---|---|
| The judge, `restores.rs`, `rejoining.rs`, `eras.rs` | A quorum that needs a lost record waits for `trust` | P2 before P5 |
| `silent_objectors_spend_themselves…`, `nor_does_one_that_objects…` | Disputed blocks may be late, inside the envelope. The first runs 60 s longer and expects calm two minutes later. The second has no bound on that wait, and should get one. Neither allows a rejection | P7 before P5, with arithmetic |
| `a_window_ends_by_an_age_of_55_s…` | A block that may be good can close at 75 s | P7 before P5 |
| `lying_backers_cost_a_wait…` | One figure may move 1.31 times, not 1.001 | P6 |
| `where_no_block_has_been_right_yet…` | Three voices and 9 s, for one and 8 s | P6 |
| `cheap_units_do_not_make_a_call…` | The cap is asserted only for the rerun after a hang | P7 before punishment |
| Ledger, `admission.rs`; node, `line.rs` | 64 places for eight, pinned as exactly | P5 |

## As strict, or stricter

| Check | Judgement |
|---|---|
| Both audits; rollbacks in the judge; the simulator's censor | Stricter |
| Six checks restored after the first review; `overloaded_lanes_report…`; protocol, chain and outbox tests | Stricter |
| `drill.py`, `wasm-liar` | The same assertions, and the liars now do lie |
| The overlay's `rejoin.rs` | As strict. Four tests of a deleted rule gave way to `pasts.rs` and one more |
| Digests, vectors, `outdated.rs`, `orders.rs`, `crews.rs`, `lagging.rs`, `commands.rs`, `as_if_never_copied`, `wasm-chain`, `lab/`, other fixtures | As strict |
| The fault simulation's genesis | Held at version 3, which keeps the seeds. None starts from version 4 |
| Known issues of a minute's backlog and of claimed lanes | They ask more: 40 seeds for four, and nine for one. But one failure satisfies them, so seeds that pass are unguarded. The backlog's companion lets three of seven be late without bound |

## Former known issues

Twenty now pass, and 16 kept their limits, workloads and seeds. Three exceptions are above: `nor_does_one_that_objects…`, `every_lying_backer_is_punished…` and the overwritten file.
The fourth, on an upgrade's seed, asked for a seed that nodes would not use. Its replacement is as strict.

Two passed with no fix aimed at them: `a_silent_third_and_lying_backers…`, at first by a change of its trace, and `shards_whose_blocks_take_many_runs…`, at 42 s of 45.

## Promises since `35b2179`

| Change | Judgement |
|---|---|
| For blocks that get a 503, "an alarm says so" became "the node's status says so" | **Weaker in place of a fix.** The design demands the alarm. It comes only for a full shard, which now takes up to 64 places, or a logged block of 55 s. Raise it, and restore the sentence |
| The network also waits if its quorum needs a lost record | Weaker than the design's rule for who is up, and forced by P2 |
| Limits that moved to the known issues | No weaker |

[Two changes that make honest slashes rarer](leaning-between-camps.md#what-is-left) were left out because each made a seed late. That reverses the design's order.

## What was done about it

Restored: the planner's backlog on both fixtures, the draws of `slash_factor` from its new lower end, the lone overwritten file (as an expected failure), the last step of the hostile logs, the lines of 500 kbit/s (as an expected failure), and a bound on the wait under silent objectors.
The promise of an alarm is back, and its breach is a known issue. Not done: the judge's reliance on `is_ready`, a case with all 64 places taken, and tracing seed 10000023.

# Review of changed checks

Date: 2027-01-07 · Kind: review · Crate: ci · Status: stands

A model that wrote none of the changes read every existing check that was changed or removed in `35b2179..9fd8baa`. It built and ran nothing.
"Unlisted" means that the authors' own lists did not name the change. Of the new tests, it read only those that replace old ones or share a file with them.

## Looser and not justified

| Check | What was lost | What to restore |
|---|---|---|
| Planner, `pool.rs`: three tests removed | Dropping distances in slots is right, since they were the bug. But two properties went with them: a busy shard's last place goes to an overtaken block, and an overtaken backlog goes oldest first. `door.rs` asks only for three turns in 96, in any order, though the design gives one in 16 | Port `a_busy_shards_last_place_goes_to_a_block_that_was_overtaken` to waits: seven new blocks open, one new and one of 300 s waiting, and the old one is logged. Mark it `known_issue_…` if it fails. In `new_blocks_overtake_one_that_cannot_but_it_keeps_some_turns`, assert the order of the three, and one turn in 16 |
| `checking.rs`, `a_little_company_does_not_settle_a_great_doubt_while_a_camp_could_slash` | The case of a harmless camp, and its limit of 7 s, was deleted. Nothing replaces it | The same front with `other_us = 315_000`, and `harmless_s <= 7`. Mark it `known_issue_…` if it fails |
| `lab/upgrade/traffic.py` | The liar now objects only to backed blocks. The workload was narrowed after a run with `--calm 40` found no dispute in 120 s. The cause of that is a guess, and no rerun of it is recorded | The old condition, `if self.is_good[formats.place(block)] == self.lies_about_good:`. If the run still fails, record that. Aimed objections may be added beside the early ones |
| `right_answers.rs`, `after_a_long_outage_…`, at 90 validators (unlisted) | It passed the old audit, which gave a block the outage's length, but at most 60 s once a node had taken it. Only the first limit was carried over | For `work_ms == 450`, assert that each block is final within 60 s, with a quorum up, of its `taken_s` |
| `tests/network/faults.rs`, the backlog of more than a minute | It is right not to demand lateness. But the floor went too, so the test passes with no backlog at all | `assert!(summary["longest_wait_after_heal_s"].as_f64().unwrap() > 55.0)`, or else a check that shows, whatever the machine's speed, that the lanes had over a minute's work |
| `store/src/signing.rs`, `a_copy_is_doubtful_through_restarts_…` (unlisted) | The doubt moved to the node's `Claim`. The assertion that it survives a save and a restart was dropped, and `memory/claims.rs` has no tests. The review found no direct replacement | Save a copied record with its claim, open it again, and assert that `claims::decode` still doubts it until `trust` |

## Looser but justified

| Check | Change | Why it stands, and what remains |
|---|---|---|
| The judge's `is_quorum_up` | A rolled-back machine counts twice, and not as up, while at most `f` serve. This applies to old seeds too | It is the availability that the fix for P2 costs, and `docs/promises.md` says so. A written plan holds the other side. But `serving` is read from the product's own `is_ready`, so a bug that keeps nodes unready widens its own excuse. It should come from the plan |
| The judge's operator runs `trust` | No deadline runs for 15 s, plus 6 s for each trusted machine | The judge's own count decides when, and the safety checks stay on. `Outcome::Trusted` does not show that the network waited: it is also given if the network went on alone. The overlay's and the CLI's tests show the wait |
| `restores.rs`, `lost_records.rs` and the overlay's rejoining tests | One intact node no longer suffices, and a first start needs all nodes or `begin_log` | The old tests asserted the two exceptions that lost verdicts. The new ones assert the opposite |
| Plans with liars or early faults, and the whole-node tests | They start by `begin_log` | The product now needs it. Faults and limits are the same |
| New plans with one disaster | They were relabelled `Amnesia` after five seeds failed the calm deadline | They hold an outage, so that deadline's premise was false. No old seed is affected |
| `with_a_third_hunted_down_as_leaders`, at 46 validators | It is now expected to fail | The limit is unchanged, and the other assertions fail with other messages. It is a regression of this release. The case of 61 stays |
| `fault-seeds` | Two new seeds are known to be late | They must fail for lateness alone, which is checked last |
| `checking.rs`: tests of signing alone and of leaning were removed, and about twelve fixtures have more company | A lane no longer signs or objects alone | They asserted the bug that slashed honest machines. The bounds on readings are the same, and new tests hold a lone lane for 60 s |
| `checking.rs`: waits | Lying backers cost 11 s, not 5 s, and with seven honest voices added. A lone approval waits 9 s, not 7 s | Both pin the design's waits exactly, and are no limits of a promise. They are a cost of the fix for P6, and must be recorded as one |
| `forgers_who_copy_an_outlier_…` | The lane may sign, within 1.45 times of the truth | That is inside the slash factor. A lasting outlier is held for 60 s, where it was 30 s |
| `lane.rs`, hardware that changes | The lone case is gone | A lone lane never signs. The bound is still 100 ms, and a limit of 2 s is new |
| `errors.rs` (unlisted) | A run begins again after an error | It follows the documented behaviour, and the count is still exact |
| `a_restored_node_only_nullifies_…` (unlisted) | It no longer expects a save at the join | The node stays in doubt until a vote of its own is certified. The test asserts that, and the saved lock |
| `hostile_logs.rs` | One assertion is gone | So is `camps_us`, which it tested |
| The Python audit | A rubber stamp excuses a slash | Only the planned report does, as in the Rust audit |
| `released.rs`, `outdated.rs` and `lab/aged` | Unpacked or generated files get the times of originals | Otherwise they are backups, which must now wait. A new test covers both |
| `slow.test.js` | It accepts a tie | The API's state decides which text is required |

## As strict, or stricter

| Check | Change |
|---|---|
| The judge's deadlines | No extra time for a backlog, 180 s at most outside the envelope, a deadline before the healing, and owed verdicts stay owed. `check_windows`, `has_recovered` and the standstill check moved unchanged. A late run still fails |
| The simulation's liars and newcomers | Censors also drop `Waiting`, liars forge marks, second objectors are back, and the real `find_seat` signs an arrival |
| Both audits | A sliding hour for each liar, no shift of the reference for the missing, each era's rules, backers' limits, and no excuse for a co-scaler. The Rust audit has a flat 60 s, and no excuse for an outage over a block's whole life. The Python audit checks the lengths of fields |
| `.ci/checks` | 800 seeds, as before on 32 cores, and 128 more. Two planted bugs follow moved code and expect the same failures. `checker-load` changed only its address |
| `sim/tests.rs`, `decoding.rs` and `events.rs` | The old cases stay, and more are added |
| `stopwatch.rs` and `isolated/main.rs` (unlisted) | 31.5 ms for 29 ms. A worker that is killed between runs must now cost no run |
| `warnings.rs` | A damaged node must not be healthy. The warning's assertion is the same |
| The overlay's `safety.rs`, `guards.rs` and `liveness.rs`, and `evidence.rs` | New fixtures, the same assertions |
| `setup.rs`, `reset.rs`, the link's refusal, the other browser tests and the alerts | They pin a new exit code, count or text, as exactly as before |
| `walkthrough.rs` and `lab/upgrade/motions.py` | They wait for a state, or start the newcomer first. No assertion changed |
| `a_sound_machine_objects_…` | The same 20 ms, counted from the block's start |
| The overlay's rejoining tests, and `encodings.rs` | Three assertions expect the new standing `Listening`, and the messages' digest follows it. The liars' `STANDINGS` in the fault simulation lacks `Listening`, and should have it |

## What we did about it

All six of the first table were restored. The last place for an overtaken block is expected to fail. `lab/upgrade` has its old workload back, and was not run again with it.
Still to do: the judge's excuse for a rollback should come from the plan, `Outcome::Trusted` should show a wait, and the liars should also claim to be listening.

# Second review of the tests and checks that changed in 0.6.0

Date: 2027-01-09 · Kind: review · Crate: ci · Status: stands

A reviewer (a model that wrote none of the changes) read the changes to existing tests, audits and checks in
`git diff 2125b221 e6d42b70`, which follows [the first review](review-of-the-checks-for-0.6.0.md). It built and ran nothing,
so the restorations are untried. Ten changes are looser. The first five change the limit, timing or excuses of a check that
had failed.

## Looser

| | Test or check | What was lost | Restoration |
|---|---|---|---|
| 1 | Simulation, `checks/losses.rs` | Rule H8 needs a third that has gone back and another third that lags. The excuse needs only the first, and it stops the minute too. So a seed can halt needlessly there and pass. Only `the_rest_go_on_by_themselves_unless…` would notice, among six and for `RestoredMachine` | Let `may_be_more` also require `2q − n` other machines that the plan had stopped, cut off or slowed before the rollback. Make seed 10000119 a test |
| 2 | CLI, `trust_refuses_a_record…` in `restores.rs` | It now waits for a node's save before it kills it. But [its entry](trust-ignored-the-journal.md) says that no assertion depends on that save, and the same race once showed a fault of the product. The commit does not say which assertion failed, so `trust` may have accepted a bad record | Run it also without the wait, and require exit code 2 of all three. Only the words of the refusal may depend on the save |
| 3 | Execution, `a_silent_producer_holds_up…` | Its limit went from 3 to 20 s as it stopped being expected to fail. It still catches the old bug, which took 35 s by its author's account. A wait of 10 s, as for a stalled line, now passes | Restore 3 s. If crowded hosts break that, time a sound fetch first, and allow that much more |
| 4 | `a_needed_voter_with_a_slow_clock…`, now in the simulation's `clocks.rs` | The old test had no peers, so it could not show the fix. The new one has whole nodes, more clocks and a tighter mean. But it bounds no single height, and has about 1,000 for 5,000. Steps that grow by 0.05% a height now pass | Keep the old test in `log_time.rs` too, with `.on_slow_clock(12.0 / 11.0)` |
| 5 | CLI, `a_node_that_waits_for_its_seat…` | It now plays the whole story, which is stricter. But the node had 5 s to answer, and now has the harness's general patience | Wait for "waiting for validators" in its log, and then allow 5 s |
| 6 | `LATTICE_FIRST_START` in CI and Cargo's settings, and `note_first_start` in the harnesses | The checks keep their old timing, but no longer start as users do. No drawn seed or drill has the whole first hold with every validator up. That is left to three CLI tests, two of ordering, and the stories with `BegunAgain` | Draw `claims_first_start` for each seed, from a stream of its own, so that the plans stay as they are. Unset the variable in one drill |
| 7 | Store, `a_shorter_archive_supplies…`, now in `remnants.rs` | It forged any verdict of a page, and now forges only the first. Code that checks only a page's first verdict would pass. Its check of every proof is stricter | Forge any verdict again. If a sound prefix may be taken, assert that the forged verdict is not served before the true page comes |
| 8 | Ledger, `hostile.rs` | No verdict could have an extension, since released verifiers recompute none that has. Now every `no-quorum` verdict may have any. The product adds one only where it changes the benchings | Require that it is just `Note::Short` or `Note::Bad`, and that `benchings` differs without it |
| 9 | API, `an_objection_that_is_kept_for_the_backing…` | An objection now puts its key's rotation off, so the old set-up is impossible. But `is_held` is still in `routes/submit.rs`, and has lost its test. By its author's reading an upgrade still reaches it | Inherit a ledger that holds an objection under a replaced key. Assert `pending` for it, and `bad-signature` for another report |
| 10 | `all_give_advice` in `lab/switching/fleet.py` (new, then changed in `90b558ec`) | Once one node has fallen silent, any warning of the others counts as advice | Require of each the advice, or the words that too few are up |

## The rest

"Intended" means that the test follows an intended change of behaviour.

| Test or check | Judgement |
|---|---|
| Execution: `Spells` became `Flickering` | Stricter. The periods, starts and bound are the same at a share of 0.1. It runs the real stopwatch, with and without even units, and reads an overlong block too |
| Execution: the former known issues of bursts, forty shards and a store that falls silent | Stricter. Each keeps its case and limit, and the harness now requires that good blocks are accepted |
| Execution: five other former known issues of isolation, and the poisoned lock | Stricter. `suffer_an_abort` follows the single instance, and counts exactly |
| Execution: `shards_that_begin_to_hang_at_once…` | Intended. It has the same six shards, and sums the limits that the lane sets, to under 45 s. It assumes that a call ends at its limit |
| Execution: 9 s for 19 in two tests of `data.rs` | Intended. A stalled line opens after 10 s, and the boundary is still exact |
| Scenarios always pin their reference | Intended. No scenario file cleared it, and the tests of a free reference still clear it in code. No run on real processes can be unpinned now |
| Scenarios: `silent-objectors` | Stricter. The same run must keep every promise, and its objectors still object in a flood |
| Scenarios: the known flood, long outage and stuck lane | Stricter. Each has gained a bound |
| Simulation: `Trusted` in two stories of `thirds` and one of `lost_records` | Intended (H8). See the notes |
| Simulation: one reading for each key in `checks/reports.rs` | Intended, since the ledger drops a retired key's votes. Plain reports are still one for each folder. It does not check that the earlier key was retired |
| Simulation: `an_answer_that_one_voter_alone_finds…`, and the witness two eras ahead | Stricter, with the same seeds and stories |
| Simulation and whole nodes: taps that drop requests for verdicts | As strict. They drop the new requests too |
| Ordering: `holds`, the grid, the stage's drafts, first starts | Stricter. The upgraded hold's set-up now has the notes that 0.5.0 leaves |
| Ordering: `a_split_of_many…` | As strict. Its peers answer only when asked, and one still listens. The old split is among four, and the same set-up without a split does use up the hold |
| Ordering: `peers_that_are_seldom_asked…` | Intended, with the same figure. Peers that ignore a question now count as split off |
| Whole nodes: backups, now in `lost_verdicts.rs` | Stricter. More is lost, and every proof is checked. The backup of two rounds now crosses an era, and is no longer run without one |
| Whole nodes: a voter's folder, and a node that has moved | Stricter. The first must see a vote, and the second has five cases and 55 s for 120 |
| Ledger: `judges`, `scattered_backers` | Stricter. The old steps are among the new |
| Ledger: `known_issue_a_death_just_after…` | As strict. Its old case, height 49, must now pass. Heights 57 to 63 are run nowhere |
| Ledger: `margins`, `…launders_nothing`. Planner: `hearing` | Intended. Undrawn vouches now back a block, and three liars get one dispute where they got three polls |
| Roll call: two tests and a known issue became a model and three tests | Intended. The model covers every network of 4 to 7. No unit test staggers the starts on real sockets any more |
| API: `what_is_in_the_log_is_a_repeat…`, `a_forked_node…` | Intended. Their set-ups changed, and each old answer is still asserted |
| Pages: `refuse` | Stricter. No client may hear `late` |
| Roster: a repeated key or address | Intended. Both cases moved from a refused file to an unfit entry |
| CLI: `resizing.rs` | Intended. Only the words changed, and all seven exit codes stand. The node's own words for a retired shard are now asserted nowhere |
| CLI: `handovers_that_were_too_many…` | Intended. A current node that lacks the era now refutes the proof, which a new test asserts |
| CLI: `a_founder_who_returns…`, `init.rs`, `as_root.rs`; the digest of the messages | Intended |
| CLI: the walkthrough. Other former known issues of the commands and followers | Stricter |
| Checker: votes belong to a key's tenure, and `grown` may have a suffix | Intended. Earlier protocols are judged as before |
| `switching`: its stand-in shows no help | As strict. It failed once because this build, unlike a real predecessor, can join after the switch. It keeps its old start, and `switching-0.5.0` has the prompt one |
| `switching-0.5.0`, `mishaps.py` | Stricter. There are 14 stories for 5, and rolling upgrades |
| `rolling.py` and `fleet.py` (new): a last restart with the flag, and the excuse `follows` | Intended, by their comments and commits. The excuse for every newcomer is gone |
| The first review's restorations | Stricter, and as it lists them. The browser's bound is the test's age and not the outage's length |

## Notes

- **Three stories that needed no operator now need `trust`.** [The trade](laggards-beside-a-third.md) closes a fork, and the
  outcomes are still exact. But it is a new wait, which the known issues must state.
- **`known_issue_spells_of_a_few_probes…` bounds nothing.** It passes at its first misreading. By
  [its author's figures](speeds-that-flicker.md), the fix made overlong blocks read short more often there: 9 of 400 for 1.
  A count with a limit would keep that from growing.
- **`.cargo/config.toml` also applies to `cargo run`.** A node that is started that way from a checkout always claims a first
  start, which rule U5 warns against.

## Not read

`golden.txt`, and the product's changes, except where a judgement needed them. Of the new test files, only those that took
over old tests were read, and of the others only lines that a later commit changed. Inline test modules were read only if
their names end in `tests` and they lost or changed a line. Apart from the state at `6ba722ef`, a test that was added to an old file and
then changed was read only in its last form. That a test failed before its fix is its author's result.

## What was done about the looser ones

The reviewer has not read these changes. No restored check failed.

| | Now |
|---|---|
| 1 | The excuse needs `2q − n` others that the plan had stopped, cut off or slowed while a quorum ran. A unit test bounds it, and `fault-seeds` has seed 10000119. A fault of any line still counts all machines as slowed |
| 2 | It runs with and without the wait, and all three must exit with 2 |
| 3 | 3 s |
| 4 | The old test is back in `log_time.rs` |
| 5 | 5 s from the line in its log |
| 6 | Cargo's settings are gone, so `cargo run` claims nothing. The CLI tests set the variable themselves. The check `followers` unsets it. `fault-seeds` runs seeds 0 to 127 a second time with `--first-hold`, which takes no run away as a draw would |
| 7 | It forges any verdict, and none of that page may be taken |
| 8 | Just `short` or `bad`, and the benched must differ without it |
| 9 | `former_keys.rs` gives the route a ledger that holds the objection, and a handover that has replaced its key. It builds that state directly, and not by an upgrade |
| 10 | Each must give the advice, or say that too few are up |

Those that use the wall clock were repeated at a load average of over 200 on 32 cores, and never failed: row 2 twelve times, row 3 thirty, and row 5 eight.
The check `followers` and the three rolling upgrades ran once.

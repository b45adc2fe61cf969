# Checks that changed in 0.8.0

Date: 2027-01-10 · Kind: review · Crate: ci · Status: stands

**Reviewed by** a tester (a model that wrote none of the code), by reading `git diff 09d4bd56 a38d6f23`. Nothing was run, so the edits below are untried. The frozen ledger of protocol 7 and the vectors were left out.

A fault test that is wrong may be replaced only by one as strict. *Rule changed* means that the product's rule has rightly changed, and that the new check is as strict about the new rule. *Looser* means that a check excuses more, waits longer, has a lighter load or is gone. Eleven rows are looser.

## The checks

| Check | Finding | Why | Smallest edit that restores it |
|---|---|---|---|
| faultsim `open_seeds.rs`, K12 and K70 | **Looser** | Timings that stopped failing were swapped for ones that fail, and no passing test has the old ones. Seed 45000023's own timing and K70's 45700072 to 45700106 run nowhere. Seed 45700071 runs inside `should_panic`, where a late verdict counts as success. K12's new range is wider | Add a plain test with `assert_not_late` on `Plan::new(45_000_023)`, and `assert_never_late(45_700_071, 45_700_071, …)` |
| faultsim `known_issue_k87_seed_92840006…` | **Looser** | The seed that showed a replaced height is deleted, though it now passes. The two stories in `whole/spares.rs` are sound, but they are not that case | Add a test with `assert_passes(92_840_006)` |
| faultsim `thirds.rs`, `beside_two_locks` (three stories) | **Looser** | The stories need a verdict within 8 s, and relied on a draw for it. But the mend takes invalid and overlong blocks out of the whole run, so none meets the rollback or the heal | Keep the default traffic, and begin its two events at 30 s, when those 8 s have ended |
| faultsim `carrying.rs`, `blocks_wait_for_bytes_that_are_withheld…` | **Looser** | The old comparison was wrong, since at a bare quorum P3 rejects a slandered block only in some draws. Exactly two rejections is stricter. But no false objection now comes while blocks are parked | Also run it with the default `last_blocks`, with two or three rejections and the same bound on `recovery_ms`. The audit judges the third |
| execution `shelf.rs`, `over_the_cap_only_the_largest_shards_lose_code` | **Looser** | It had 30 large shards, whose present codes were twice the cap, and small shards lost nothing. Its successor has 12, whose codes fit. With 30, `trim` drops the small shards' codes first, as the least recently used. One shard's trouble should stay its own | Go back to 30, and let the largest go first among present codes. Until then keep that case as expected to fail |
| link `a_third.rs`, `their_long_answers_get_no_more_of_the_line…` | **Looser** | It is new in this release, but commit 3849bbd2 took fairness by bytes out and lowered its bound from 0.6 to 0.2 of an even share. Its name is no longer true | Keep the bound of 0.6 in a test that is expected to fail, and rename the one of 0.2 |
| store `blocks.rs`, the rig | **Looser** | The rig now drops rejected blocks itself, repeats each `keep` every second, and sets `unread_us`. So its cases of a rejection, a power cut and an unreadable verdict no longer reach the code that reads verdicts. That is now `keeping/debts.rs`. Restarts are tested there on whole nodes, and I found no test of the other two | Test `Debts` with an accepted, a rejected and an unreadable verdict: the second's file goes, and the third keeps older files |
| execution `isolated/code.rs`, `assert_unable_once_overdue` | **Looser** | The rule rightly changed from at once to 30 s. The test allows 1,200 s of log time, and also a pass at once | Assert that the pass comes between 30 and 60 s, at a slower pace |
| execution `isolated/main.rs`, `a_block_that_only_dies_beside_other_runs…` | **Looser** | Both deaths had to be `RunLost`, and may now be any error but `Fatal`. Only the second has changed in the product | Assert `RunLost` for the first |
| carrier `a_damaged_copy_is_served_to_no_one…` | **Looser** | A client's fetch rightly mends no file now. But nothing asserts any more that a client gets the true bytes from a node whose own copy is damaged | Keep the fetch with `Purpose::Client` before the one with `Purpose::Run` |
| api `bytes_go_to_one_node_and_come_back_from_any` | **Looser** | Among four, all rightly come to hold the bytes. But the assertion that node 0 holds none is gone, with no successor for the new rule | Assert that node 0 comes to hold both files |
| cli `every_fault`, the ways `error`, `slow-error` and `sleep` (15 cases) | Rule changed | P7 forbids a rejection for a machine's passing fault, and ranks above P5. These blocks must have no verdict for 45 s, which is past the old 30 s, and be explained as stuck. Good blocks and all other ways keep their minute. No case follows a stuck block to its lapse | |
| execution: `a_call_that_never_returns…`, `one_that_slept_is_not`, `a_quick_machine…`, `errors_on_data…`, `a_test_block_that_ends_every_worker…`, sleeping and confined preparers | Rule changed | The same rule. They now demand `stuck` or no vote. Those of data and of sleeping preparers also demand an answer once the fault has ended | |
| execution: `equal_code…`, `code_is_fetched_before_any_duty…`, the unit tests of the schedule and the folder | Rule changed | Code is kept once, read again from the disk, and tried in one more place. The counts are still exact | |
| execution K80 | As strict | The old case of twenty shards is now a passing test. The one that is expected to fail has forty, and a tighter bound for each | |
| execution `team.rs`, `supply.rs`, `holdings.rs`, and the shelf's test of four codes | As strict | One more case, and new signatures | |
| node `whole/restocking.rs` | Rule changed | Among four, all hold accepted bytes. The tests hide all copies or assert before the verdict, and keep their waits | |
| node `all_take_a_block_in_a_small_network…` | As strict | It moved to `share.rs`. It has 200 validators for 900, but 200 blocks for one, and allows 34 to 36 holders for 18 to 55 | |
| node `cluster.rs`, `elections.rs`, `eras.rs`, `ancestors.rs`, `damage.rs`, `encodings.rs`; api `events.rs`, `network.rs`, `on_a_short_disk…`, `transfers.rs` | As strict | New signatures, a new name, lanes that answer roll calls, and a new digest with a new version | |
| ordering `resting/tests.rs` | Rule changed | A spare saves its lock at once, for P2. The deleted test went with its function | |
| ledger `margins.rs`, `lapsed.rs`, `harness.rs`, `golden.txt` | Rule changed | An unanswered block lapses, as P7 allows, and must be accepted when it is sent again. The table is tested at its new cap | |
| ledger `upgrade.rs`, K3 and K36 | Rule changed | Both now pass as plain tests. P6's exception is tested for each kind of key | |
| ledger `admission.rs`, `changes.rs`, `parking.rs`, `chains.rs` | As strict | Blocks end by votes, and the assertions are the same | |
| follower `only_the_bytes_that_a_signed_block_names…` | Rule changed | It asserted the bug. Its successors keep the refusal of wrong bytes, and add that of a false key | |
| link `unfinished_messages_displace_only_their_senders` | Rule changed | Each peer has a room of its own beside the 4 MiB. The count of what is held is now exact | |
| roster `an_operator_with_bad_keys…` | Rule changed | The case of IP versions has its own test, on both sides of the threshold | |
| lab `too-early` | Rule changed | A stopped network must open under the next release, and `stopped` tests that. A running one is still refused, now on an empty disk too | |
| The waits of linked blocks, in the checker, the audit and faultsim | As strict | Stricter, since a minute no longer begins anew at a parent's verdict | |
| checker `receipts.py`, `readers.py`, `linked.toml`; testnet's client and lying leader; faultsim `waits_for_a_lapse` | As strict | Only the new downloads are exempt from `answers`, and `kept-bytes` judges them. The client's cap on offers is a quarter of its open files. The excuse of a lapse is no wider | |
| `.ci`, the other stories of `lab.staging`, frozen's golden logs, and the tests of released folders and old proofs | As strict | They gain 0.7.0. `seconds` in `staged-switch` is the scheduler's estimate | |

## Promises that are weaker

In place of a fix:

- `confinement.md` promised confinement on AArch64, and now calls it untested. It also newly says that memory in an unmapped `memfd` is not counted, so a worker can exceed `MEMORY_LIMIT`, and that code which breaks out can answer for other shards' blocks.
- `executor-code.md` now says that blocks wait for compiling again and again if the shards' present codes do not fit. That includes the small shards, which the old shelf protected.
- `protocol.md`, D6, is wider than P6's exception. A producer key that was changed under 0.5.0 to 0.7.0 still counts as old, so such a liar goes free even where operators followed the advice of 0.7.0.

As the cost of a fix:

- `integration.md` and `execution.md`: a block whose data has come, and on which the executor always errs or sleeps, gets no verdict. P5 in `promises.md` has no such exception, and no test that is expected to fail shows it.
- `upgrades.md`: a program that is started too early left the files alone in every case. It now does so only if over a third of the validators answer, on the earlier release, within 3 s.
- `recovery.md` lets an operator replace the next node once `/health` gives 200, where it asked for a status with nothing left to fetch. That is safe only if `refilling` sees every loss. A tester has reported that it misses a machine that is restored with its signing record, and a `blocks/` that alone is restored or erased.

## What was done about it

This part is by an author of the changes.

- Nine rows got the reviewer's edit, and pass. With 30 large shards the shelf's test failed, so the shelf now lets the largest present code go first.
- `assert_unable_once_overdue` now has its lower bound of 30 s. Its upper bound is still 1,200 s of log time, which is 60 s on the test's clock.
- The store's rig is still looser: no test gives `Debts` a rejected or an unreadable verdict.
- The planted report outside its band showed in none of seeds 1000 to 1063, to which it had been fitted. Seed 16 shows it. Under two seeds in a hundred do, so any 64 miss it after about one change in three. It is now sought among seeds 0 to 799, which CI runs anyway, and the search ends at the first find.
- The browser's test of a run's report counts eight promises in place of seven.
- Two tests of whole nodes needed the door's old rule: `an_alarm_says_so_when_blocks_are_turned_away_from_full_lanes` and `a_node_goes_on_from_a_snapshot_that_was_superseded_on_its_way`. They put 392 and 512 unanswered blocks of up to 1 s in the log of four lanes. Their networks now have a `back_limit` of 300 ms, at which at least as many get in. Their blocks and assertions are unchanged.

## The second review

Another helper (a model that wrote none of the changes) read all changes from `a38d6f23` to `831e2e4a`, and the part above. It ran nothing.

| Check | Finding | What was done |
|---|---|---|
| `a_client_is_answered_while_datagrams_keep_coming` | A stray search and replace had cut its flood from 500,000 to 300,000 | Restored |
| `a_node_goes_on_from_a_snapshot_that_was_superseded_on_its_way` | The rule changed, but nothing showed that 512 blocks still get in | It now asserts that |
| `an_alarm_says_so…`, the browser's count, `a_swallowed_refusal…` | The rule changed | |
| The planted report outside its band | Looser, with 800 seeds in place of 64 | It has the first 64 seeds, as most planted bugs do. Seed 16 shows it |
| K12, K70 and K87; `the_wait_for_the_elected_ends…` | As strict | Seed 45000023 passes, and is back in `fault-seeds` |
| `assert_unable_once_overdue`, and the store's rig | Still looser | Nothing yet. The reviewer proposes a pace of 2 and a bound of 60 s for the first |

It also notes that no test sends tiny blocks and then a burst of long ones, and counts the lapses. 320 blocks of 1 s take four lanes 240 s,
so the last can lapse if a validator then stops.

# Fourth review of the tests and checks that changed in 0.6.0

Date: 2027-01-09 · Kind: review · Crate: ci · Status: stands

A reviewer (a model that wrote none of the changes) read the changes to existing tests, audits and checks in
`git diff 21bd2a95 6209ab08`, which includes `be9c7141` and follows [the third review](third-review-of-the-checks-for-0.6.0.md).
It built and ran nothing, so the restorations are untried. Six changes are looser. The third review's six are restored, two of them as
expected failures. Nothing that the ledger hashes or decides has changed since `1d0bc39a`.

## Looser

The first three are passing tests that became expected failures when a fix was undone, because it got good blocks rejected.
Each is in `docs/known-issues.md`. Only a new fix restores them in full.

| | Test | What was lost | Restoration |
|---|---|---|---|
| 1 | Execution, `so_they_do_on_a_very_slow_one_that_falls_silent` (`a8f1b548`) | It required under 60 s. It now takes 98 s, and its outer bound went from 80 to 110 s. No passing test has 40 shards on a store that falls silent | Remove `should_panic`, and put 80 back. Until then bound it by `<= 98`, since log time gives the same figure in each run |
| 2 | Execution, `a_slow_release_does_not_hold_up_the_next` (`399276d2`) | It required 16 releases. It now asks for more than one, and has no bound, so a stock that releases nothing fails as expected too | Remove `should_panic`, and require 16. Until then take the count once, and first assert `count >= 1` with "it has grown worse" |
| 3 | Execution, `no_flicker_makes_an_overlong_block…` (`c46b1162`) | Periods of 5 to 12 ms had no overlong block read short. They may now have 3 of 200 | Put `5.0..12.0` back in the passing test's list. The bound of 3 is exact meanwhile |
| 4 | Execution, `a_block_whose_source_hangs_is_rejected…with_a_third_down` (`4a24177f`) | A new line shows all 67 nodes the log before the block. They used to see it first just after the block. By the code such nodes no longer hurry, and [the fix's entry](time-that-a-node-missed.md) says that stand-ins who do not are late. That case has neither a test nor a known issue | Run it with and without the line `living.iter_mut().for_each(…observe(…))`, both within 110 heights. If the second fails, list it, and expect it to fail with a bound of 150 heights |
| 5 | API, `known_issue_so_it_is_on_a_node_that_caught_up…` (`3ef9bfde`) | It asked for `repeat`. Its successor passes on the same `late`, with `uncertain`. The answer no longer misleads a client that reads the key, but the old demand is unmet, and its row is deleted | Keep the new test. Bring the old one back, and list it under "A client gets no sure answer" |
| 6 | Ledger, `known_issue_so_is_a_dispute_of_protocol_5` (`53f95e95`) | It asked for the right benchings, and its row is deleted. Its successor has 144 stories, and no wrong claim passes. But any validator may be called uncertain, as long as one story is sure | Pin `sure`, `mistaken` and the sum of `uncertain.len()` to today's figures. List the gap as for 5 |

## The third review's six

| | Check | Restored? |
|---|---|---|
| 1 | Silent objectors | Yes. All six cells must keep every promise, with the scenario's seed and length |
| 2 | A source with its own limit | As asked. **It fails,** at 259 and 252 s, under a bound of 300 s |
| 3 | The checker's `window` | Yes, with both tests. A gap that no two statuses enclose still counts as one height |
| 4 | A lock among 20 shards | As asked. **It fails,** and worse than the old test showed: up to 320 of 400 good blocks are passed on. Its row is back |
| 5 | The short block on the real clock | Yes, as the best of five runs, beside the virtual one |
| 6 | Young bad blocks | Yes, at 0 and 12 s |

The two tests of overloaded stores in that review's notes now have limits.

## The rest

"Intended" means that the test follows an intended change of behaviour.

| Test or check | Judgement |
|---|---|
| Execution: `observe_after` in `data.rs` | As strict, but for 4. It only says that as much real time has passed as log time, and no limit moved. See the notes |
| Execution: the harnesses in `data/tests.rs` and `blocking.rs` | As strict. A pass on a good block is now asserted at the end, for every old caller. Only a new store's backlog is left out of the wait. Offering an unlogged block again restarts no clock |
| Execution: `8e870d74`, `a7deedc6` | The first only adds tests. The second changed none, and `a8f1b548` undoes it |
| Execution: three known issues of bursts; three tests of backlogs | Stricter. They have gained bounds |
| Follower: the table of pairs | Intended. One old pair changed, `repeat` with `late`, which gains `uncertain`. The new row and column are compared exactly |
| Node: snapshots that reach the anchor; an anchor that ends in a draft | Stricter. Both old cases must pass unchanged, and the first has five more |
| Node: a flood from many hosts | Intended. The witness now has its key and calls twice, among twice the forgers. One with a new key stays an expected failure |
| Node: a draft beside a child | As strict. It now reads `has_heard_new_draft`, on which the parent acts. It has two cases that must show nothing, and a story on real nodes |
| Store: a longer index; the tree and verdicts of another history | Stricter. Both old cases must pass and heal, among many more. The remaining known issue is a new, harder case |
| Store: `the_reports_that_counted…` | As strict, with the new test of denials |
| Commands: a survivor whose archive is past its journal | Stricter. It must pass, warn, and serve |
| Commands: `be9c7141` | Stricter. With the record emptied, only the handovers can keep the old release from running |
| Ledger: `golden.rs` | Stricter. `UPDATE_GOLDEN` no longer rewrites protocol 6 |
| `released.rs`, `upgrade.rs`, `lost_verdicts.rs`, `listening.rs`, `errands/tests.rs`, the pages' tests, the rigs, `restore_in_vain` | As strict. Shared code or set-up, with the same values |
| `crates/faultsim` | It gains a figure and a test. No seed, limit or excuse changed |
| `.ci`, the scenarios, the test networks' audit, `docs/promises.md` | Unchanged |

## New tests that show less than they say

None asserts nothing.

| Test | Gap |
|---|---|
| `a_quick_shard_does_not_show…`, `a_good_block_behind_another_shards_backlog…` | They drop the wait. The harness checks verdicts, but allows 2,000 s |
| `a_pager_of_0_5_0_reads_all…` | It checks for status 200, and reads no verdict |
| `known_issue_a_leaver_releases_its_data` | It asks for a release at once, which a seated validator would not make either. A fix that waits 10 s would not turn it |
| `known_issue_so_it_does_after_a_wait_at_the_door` | It adds 6 s to the ledger's figure, so no fix at the door would turn it |
| The two `KNOWN_ISSUES` of `mishaps.py` | Any `BrokenError` counts as the expected one, even from the set-up. Each should name its message |

## Protocol 6

This is from `git diff 1d0bc39a 6209ab08`.

| Part | Change |
|---|---|
| `golden.txt`, `docs/vectors.json`, `encodings.rs`, `Cargo.lock`, the crates `rules`, `frozen` and `planner` | None |
| `crates/ledger/src` | Two functions in `retelling.rs`, which only `explain` and the pages call |
| `crates/protocol/src` | `Anchor::id_after` goes through `Descent`, and hashes the same bytes in the same order |
| Outside the ledger | The stopwatch sizes its calls differently, and the stock passes at other times. Both change what a node reports, and not how that is judged |

## Notes

- **The courier has three new letters,** after the old ones. `encodings.rs` does not name the courier's letters, and its digests did not move.
- **No test that was read makes `Fetcher::observe` see an absence.** `absences.rs` calls the stock itself, and `data.rs` supplies the real time.
  `isolated/sources.rs` still winds the log forward under the real clock, so the node now takes part of that for time that it missed.

## Not read

The stored network of 0.6.0, the patch in the journal, and the unchanged parts of most test files. Of the product's changes, those to the
archive, most of the courier, and the commands `upgrade`, `reset`, `init` and `explain`. Most changes to the manual. That `2s` of work gives
the table's "blocks of 0.8 s" was not traced. All figures, and that a test fails or passes, are their authors' results.

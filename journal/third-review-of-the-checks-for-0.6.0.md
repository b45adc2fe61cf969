# Third review of the tests and checks that changed in 0.6.0

Date: 2027-01-09 · Kind: review · Crate: ci · Status: stands

A reviewer (a model that wrote none of the changes) read the changes to existing tests, audits and checks in
`git diff ff871985 21bd2a95`, which follows [the second review](second-review-of-the-checks-for-0.6.0.md). It built and ran
nothing, so the restorations are untried. Six changes are looser, one promise is weaker, and three of the six new rows under
"What no design can do" are our choice.

## Looser

| | Test or check | What was lost | Restoration |
|---|---|---|---|
| 1 | Scenarios, both tests of `silent-objectors`; the flood's story in `minute.rs` | They required every promise. They are now expected to fail, with bounds of 100, 250 and 600 s, and the story is deleted. [That is deliberate](objecting-third.md#the-rule-is-gone), and they still require right verdicts and slashes. But neither holds such objectors to the minute at any size | The old tests need the deleted rule. Without it, call `assert_none_rejected` on the six cells of the table in `docs/promises.md` that are under 60 s |
| 2 | Execution, the harness in `data/tests.rs` | It ended every try at 30 s, and now asks `times_out`. That follows the product, but the old runs also stood for a source with its own limit. [By its author's figures](turns-at-a-store.md), 40 shards on a store that falls silent went from 51 to 272 s there, and no test shows it | Make the limit a parameter for any `Store`. Run `so_they_do_on_a_very_slow_one…` also with 30 s, on `FallingSilent(20)` and `(25)`, and require under 60 s. While that fails, keep it as a known issue with a bound of 300 s |
| 3 | Checker, `window` in `procedure.py` | A floor of 45 s is intended. But `_latest_protocol` is the whole run's, so an upgrade also excuses earlier verdicts of protocol 5. And any gap in what the checker saw counts as one height: after 2.5 s unseen, a window may close 10 s early on quick heights | Return `DUE_AGE_US` unless the verdict closed under protocol 6. Where two statuses enclose the close, also divide their times' difference by their heights', and give that mean a stated margin. Test an upgraded run, and quick heights that were seldom seen |
| 4 | Execution, `known_issue_a_fetch_that_hangs_under_a_lock…` | Deleted with its row. It had 20 shards and fetches of 5 s. Its successor checks verdicts, which is better, but has up to 3 shards and fetches of 1 s. The old case keeps only a bound of 50 s on fetches | Add 20 shards to `a_fetch_that_hangs_under_a_lock…`, on a store that serves them side by side in 5 s until it jams. If that fails, list the row again |
| 5 | Execution, `a_short_block_of_even_units…` | It failed in 12 of 1,500 runs under load, and moved to a virtual clock. The cause is shown and the limit is the same, but the real clock is no longer tried | Keep it, and also require under 4,000 µs of the best of five runs on `Clock::Thread` |
| 6 | Ledger, `an_old_bad_block_is_disputed_only_if…` in `margins` | All three cases now wait 12 s, though the new rule changes only the one with two vouches. It no longer checks a young block's backers or its exact wait for an objection | Run both cases with `plain == 3` at ages of 0 and 12 s |

## The rest

"Intended" means that the test follows an intended change of behaviour.

| Test or check | Judgement |
|---|---|
| Test networks: liars share a budget (`3126e33a`) | As strict. The audit is unchanged, and five liars of 13 were outside P7. A whole gang still lies, and an unreadable file limits no one |
| Simulation: the excuse in `losses.rs` | Stricter. It needs the laggards too. A fault of any line still counts all machines as such |
| Ledger: `hostile.rs` | Stricter on the note, which must be `short` or `bad` and change the benchings. Intended in that a quorum of plain reports may now have one, which released verifiers then do not recompute |
| `log_time.rs` | Stricter. The pace has the same bounds among 2, 16 and 900 leaders, and the slow clock's test is back |
| Ledger: the floods in `objections.rs`, and their two known issues | Intended. The rule is deleted, and all 49 objections must get a dispute |
| Ledger: the known issues of too few and far-down backers | Stricter. Such liars must be slashed in a calm network, and what is left is expected to fail |
| Ledger: the known issue of a steady claim | Intended. Its liar wrote an honest machine's log. The new tests also check that honest ones are not flagged |
| Ledger: the known issue of an old lane | Intended. It asks less than "not benched": the lane may vouch, but opens no dispute |
| Ledger: the late dispute in `minute.rs` | Stricter, with heights of 2.5 s for 0.8 |
| Execution: eight other known issues of stores and sources | Stricter. Each old case must pass. See the notes |
| Execution: a store that falls silent within a burst; `spells_of_a_few_probes…` | Stricter. Stores of up to 13 s must pass, and the rest have gained bounds |
| Execution: three tests of `data.rs` | Intended, since the first of a burst goes alone. Their times and counts are still exact |
| Scenarios: the stuck lane | As strict. Its fix was undone, and it is the old known issue again |
| Ordering: `holds`, `mishaps`. API: a forgotten block. Roster: a copied address. `mishaps.py` | Stricter. Expected failures and skipped stories must now pass |
| Roster: a repeated address among the bad keys | Intended. It has its own test |
| The earlier reviews' other restorations; `fault-seeds`, `followers`, `planted-bugs`, `switching-0.4.0`, `whole-tests` | Stricter |
| The messages' digest, the batch's new byte, `drafted`, the link's descriptors, the rigs' new fields | Intended, or only set-up |

## What no design can do

| New row | Proof? |
|---|---|
| A death after the roll call | Yes. Every rule has a last sign of life, and the handover is final |
| A liar that poses as distant | Yes, by the argument. The test's two ledgers have the same inputs, so their equality adds nothing. "Gains nothing" needs a pinned or running reference |
| An unpinned reference | Yes, for a genesis without a pin: liars and slow machines write the same log |
| A rival's short backup | **Our choice.** The two backups look alike, but a node could refuse both. Lost verdicts would stay lost, and none would be replaced. [Its entry](proofs-of-a-short-backup.md) says so |
| A lane of 0.4.0 is slashed | **Our choice.** The reports look alike, but P3 demands the slash only if the block is accepted. To reject it, slash no one and bar a second dispute keeps P3 and P6, and P7 allows one such rejection |
| A roster lists one seat twice | **Our choice** of format. The proof covers only rules on today's file, whose entries each carry unsigned payments. One list of payments by key, written by the chain, has no such doubt |

## The promises

P1 to P7 and their assumptions have the same words. **P5's envelope is weaker:** it still lists "any rate of disputes", and then
says that this is not kept for false objections. Part of that was a known issue before, but `silent-objectors` went from 26 to 205 s.

The new sentence on the sum of the waits gives heights of 1 s just after a hold, where the envelope says 2 s. That figure is an old
one of `minute.rs`. Its 2.4 s leaves out the deleted story of a flood, which had 2 s.

## Notes

- **Several mended tests of stores bound no wait,** and their harnesses now run for 2,000 and 600 s in place of 600 and 300.
  `forty_shards_that_overload…` and the one after it should each have a limit.
- **Two known issues grew.** A store that hangs now takes up to 150 s for 100. Backers go free on a block of "under 3 s", for "about 2 s".

## Not read

`golden.txt`, most new test files, the tests added to `continuing.rs`, `rotations.rs` and `crews.rs` or after `7e48bd62`, and the
product's changes, except where a judgement needed them. Inline test modules were read only if their names end in `tests` and
they lost or changed a line. All figures, and that a test failed before its fix, are their authors' results.

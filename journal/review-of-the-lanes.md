# Review of the lanes, the planner and the author under protocol 5

Date: 2027-01-08 · Kind: review · Crate: execution · Status: stands

The reviewer is a model that wrote none of the change, apart from two mends that are left out here: running on in an agreed band, and signing once the upgrade is notarized.
It read the difference from 37eef3be to 0bd7d9cf in `crates/execution`, `crates/planner`, and the node's author and outbox. It ran the first two crates' tests.

## Changed and deleted tests

| Tests | Judgement |
|---|---|
| `camps.rs`, `checking.rs` and the planner's `company.rs`, about 115 tests | Their mechanism is gone. What they protected, that no honest lane is slashed, is now the ledger's `guard.rs`. Each known issue among them has an ordinary test in `disagreements.rs`, and wrong executors and flipped bits are in `answers.rs` |
| `errors.rs`, `long_checks.rs`, `seats.rs`, `pool.rs` and most of `crews.rs` and `lane.rs` | As strict. A reading or a guarded report stands where a report did |
| Two tests that a duty which comes back gets the same reading | Looser by design: a second version is no offence. The report that follows from a logged reading has its own tests |
| `a_report_for_a_dispute_that_is_not_opened_again…` | Its mechanism is gone. A lane can now sign again for another branch |
| `the_sample_goes_first_until…` | Replaced by two tests of the seats for a class and a band |
| `hardware_that_changes_in_mid_execution…` | Looser by design. A lane no longer repeats a disturbed run, so 800 ms may read as 490 ms, where 700 ms was the least. A 4 s block still reads above 2 s |
| `a_block_whose_cheap_opening_led_to_a_hang…` | Looser by design. It no longer bounds what short calls add to the time, which can now only cost one vote |
| `a_contested_block_has_its_turn_before_older_ones` | Deleted with its rule, and nothing replaces it. A split block in a small network still waits 12 s for its tie, now behind the whole backlog. That can only make it late |

## The logic

It found no way to lose data or to give a wrong answer. These were checked by reading:

- Every report that a lane emits comes from `Band::restate`, so it has the mark.
- The outbox sends, and a leader's pool keeps, only what the ledger wants. So a report for a lost band cannot take the place of the new one.
- A run may sleep for as long as it computes. That hides at most half of a block's time, and 0.4.0's docs already forbade an executor to wait.

One cost in speed remains. Every flagged validator gets the worst habit, also one whose votes help, such as a processor that is far too quick. Beside a silent third, those can take places on a skip list from the silent.

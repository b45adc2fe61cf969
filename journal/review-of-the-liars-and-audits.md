# Review of the simulated liars and both audits under protocol 5

Date: 2027-01-08 · Kind: review · Crate: ci · Status: stands

The reviewer is a model that wrote none of the change. It read `git diff 37eef3b ba54f90` for `checker/`, the audit, the tests and the conduct in `crates/testnet`, and ran nothing.
It did not read the examples, the client, the steward or the scenario parser.

## Changed tests and checks

| Change | Judgement |
|---|---|
| Neither audit excuses the slash of a guarded report, or of a report by an event that lies only in readings | Stricter |
| The new check that a verdict's guarded reports lie in one band | Stricter, and tested at each edge in both audits |
| An equivocator's plain `valid` with the mark 777 is a lie | Looser by design. That version is its measured one, staked without the guard, and P1 still covers it |
| No stand-in backers beside a guarded report | Stricter |
| Guarded reports are exempt from E3 and from E4's depth | Looser by design (N5) |
| `approvals` goes by votes | **Looser without need**, see 1 |
| `window` also counts readings, and a guarded report with no upper end | The latter is by design. The former is **looser without need**, see 2 |
| `noise_beyond_all_checks…` became `any_noise_costs_no_stake_and_no_block` | Stricter: all promises, in place of one |
| `false_hints.rs` became `false_readings.rs` | Stricter: the same 30 seeds must now pass |
| `hostile_logs` lost its assertion on peers, and gained wild readings | The mechanism is gone, and its logs cover more |
| Stallers send readings | As strict. Readings are the free form of the same attack |
| `a_backer_may_be_over_the_limit…` | The old cases are kept on unguarded verdicts, with stricter ones beside them |
| The far quicker processor is an ordinary test | Stricter: twelve seeds in place of one |

## To mend

1. `_check_votes` in `checker/checks/procedure.py` leaves out B5's least margin, `f + 2` up to 7. With one backer and two checkers among ten, it passes an acceptance on three votes, where the ledger needs five.
   That least margin is what keeps one quick processor and the liars from accepting an overlong block.
2. `_may_look_bad` still has protocol 4's thresholds, among them half of the sample, and now counts readings too. Under protocol 5 a short block's window is cut only if over `f` abstain.
   So 18 false readings among 900 would excuse a window that ends too early, and with it a rejected good block.
3. Neither audit checks that an honest lane signs no plain report. One simulator test does, on `small`. A lane that lost its guard would show in a real run only once it was slashed.

I found no lost data and no wrong answer in the conduct code. A liar's plain report is always one that the audit can recognise, and no honest path clears the mark.

## A second look, at `42f0054c`

Points 1 and 2 are mended, each with a test at its edge. Point 3 stands. I read the later changes to the same checks:

| Change | Judgement |
|---|---|
| A seat's newcomer may cast its own vote, and its predecessor's no longer counts | By design: the ledger drops a leaver's votes. A second vote by one operator still fails |
| `window` excuses a cut if more are faulty than may be | Looser by design. The ledger cuts a window when too many are gone for a quorum, and P7 is not promised there |
| `a_wrong_executor…` expects the fault's new text | As strict |
| `known_issue_censors_on_slow_heights…` is new | It asserts the right outcome, and that no honest validator is slashed on the way |

## Two checks of the fault simulator

| Change | Judgement |
|---|---|
| CI expects fault seed 10000119 to be late | **Looser, and not by design:** it is an open regression from 0.4.0, with a row in the README. It covers that seed alone, any other failure of it still counts, and CI fails once it is in time. I traced its waits, but did not check that an era's end is their cause |
| `known_issue_a_silent_third_and_a_newcomer_on_slow_disks` also takes "no progress" (`556bd849`) | **Looser.** It still asserts the right outcome, but a halt would now pass for the known lateness. "No progress" also ends the run, so the checks that come after it are skipped |

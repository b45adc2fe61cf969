# A motion without premises cannot change the rules

Date: 2027-01-08 · Kind: bug · Crate: ledger · Status: stands

**The problem.** A change of the rules names all of them. Release 0.4.0's `propose` copies the rest from the rules that it last read, and signs nothing about that.
If other rules pass before its motion is logged, it puts the old ones back. [Proposals](premises-of-motions.md) mended this for new commands, and left bare motions as they were.
`a_motion_without_premises_undoes_no_rules_that_passed_while_it_was_under_way` failed on that code.

| Option | Verdict |
|---|---|
| Show approvers the difference from the coming rules | Already so, but a script does not read it, and an offline file showed the wrong difference |
| Refuse bare rules for some time after others pass | A signed motion can be held for any time |
| Remember which rules have ever changed, and refuse a bare motion that moves one of those | Sound only with the whole history, which an upgraded ledger lacks. It would refuse on most old networks anyway, for more hashed state |
| Refuse every bare motion that has rules | Chosen. One line, and the refusal names the remedy |

**The cost.** 0.4.0's `propose --rule` now exits 2, as its `rotate` already did. That was tried with the released binary on four upgraded nodes.

**What is left.** A motion that was open at the upgrade stays open, and nothing shows whether it was stale when it was logged. It needs at least one more approval,
and `approve` shows it against the coming rules. A file from `pending --out` now carries those too, if no handover has them yet.

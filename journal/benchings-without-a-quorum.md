# `explain` omitted a benching

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code). Of eleven validators, four found a backed block invalid and four lacked its data. The dispute ended `unavailable` and benched the backers, and `explain` said nothing of that.

**Cause.** V2 goes by the block's class and votes. A verdict keeps neither, and the retelling guessed them from its reports.

| Option | Outcome |
|---|---|
| Bench only by what the reports show | Liars would go free |
| Name the class in every dispute's extension | Released verifiers would recompute no dispute at all |
| Name it only if the dispute had no quorum, and the retelling would otherwise differ | Taken. Such a verdict slashes no one, so they lose little |

The retelling has moved into the ledger, which tries it on each such verdict.

**Open.** Verdicts of protocol 5 stay as they are. A dispute with backers and a quorum of plain reports, but none from a lane, is still retold by protocol 4's rule.

**Test.** `a_dispute_without_a_quorum_is_retold_as_the_ledger_judged_it` sweeps the numbers of readers and of those who lack the data. It replaces an expected failure on a made-up verdict.

## A quorum of plain reports

Such a dispute is now noted in the same way, by deleting the condition on the quorum. `so_is_one_with_a_quorum_of_plain_reports` failed before: it named the opener where the backers were benched.
The hostile logs' check, which allowed a note only without a quorum, now also allows it where no report is guarded. It still demands that the note change the retelling.

**Cost.** Released verifiers check such a verdict's proof and signatures, and do not recompute it. That takes a dispute in which no lane reported.

**Old verdicts cannot be mended.** Those of protocol 5 are final, and keep neither their class nor their votes.
`known_issue_so_is_a_dispute_of_protocol_5` shows one, made by that protocol's own ledger.

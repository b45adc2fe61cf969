# A lane took an early report for a pass, though the log could not take it

Date: 2027-01-10 · Kind: bug · Crate: execution · Status: stands

**Found by** fault seed 20824003 with `--data`. A bad block had no verdict after 85 s, while four of six validators were up and the log moved.

**Cause.** A liar vouched for the block, and died with the batch that held its report. Two lanes had seen that batch, expected a dispute, and sent early reports against the block.
Such a report counts as a pass, so they sent none. But the ledger keeps it only beside a plain report, and the surviving branch had none. The ledger waited for their votes, the planner told them that a pass would do, and they thought that they had passed.
With exactly a quorum up, no one else could answer. It takes a lost batch, so earlier sweeps had not met it.

| Option | Verdict |
|---|---|
| Let the ledger count such a report as a pass on any block | A change of the protocol |
| Always send a pass beside an early report | One more signed entry from each of a crew, in every dispute |
| Pass once the duty asks for a pass and no longer expects a dispute (chosen) | It costs nothing unless the backer's report is lost |

**Test.** `one_that_has_reported_early_passes_if_the_log_has_lost_the_backer`.

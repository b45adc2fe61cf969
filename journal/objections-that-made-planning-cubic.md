# Objections that made planning cubic

Date: 2027-01-10 · Kind: bug · Crate: planner · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes, in 2 of 2 runs.

**How it showed.** One validator objected to each of 1,600 parked blocks. Heights went from 0.25 s to between 10 and 33 s.

**Cause.** For each objected block the planner counted all objected blocks, and for each of those the ledger walked all open
blocks, to see whether the objector had a dispute open. That is 4 × 10^9 steps.

**Fix.** The ledger [keeps a count by opener](a-height-that-outlasted-its-term.md), and the planner counts the objected blocks once
a height. Neither changes a result, and nothing else was tried.

**Test.** `liars_who_report_on_all_its_blocks_make_no_height_walk_the_table_for_each` failed on the old ledger. The planner's half has
no test, since only the ledger's own tests can count its walks.
In the tester's script a good block now waited 3 s.

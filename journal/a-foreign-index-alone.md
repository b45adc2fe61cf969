# An index of a history that was given up denies verdicts if `tree` is lost (open)

Date: 2027-01-09 · Kind: bug · Crate: store · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes, in 6 of 64 mixes of archive files.

**How it showed.** The node had that index, no current `verdicts`, and a `tree` that was missing or older. Served verdicts got 404 for under a second.

**Cause,** by reading. A foreign index is told by comparing it with the tree file, which here has nothing to compare.

**Not fixed.** No fix was tried. It would have to distrust any index that the tree file cannot confirm, and so changes every start after damage.

**Test.** `known_issue_a_foreign_index_alone_denies_no_verdict`.

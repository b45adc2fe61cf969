# A witness of 0.5.0 that has only marks (open)

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: replaced

**Found by** reading, and [listed](witnesses-of-another-release.md) with no test. `marks.rs` of the whole nodes now has one, and a control in which the same witness stops the quorum.
A node whose link passes nothing stands for 0.5.0 there.

That program gives a mark only in an answer on its own link. We weighed two fixes, and built neither.

| Option | What speaks against it |
|---|---|
| A holder also speaks the old link, to ask | It needs a second link and the old release's questions and answers. The old node would count it toward its own quorum in joining |
| No hold ends while a seat answers as the old release | One late operator, or one liar, would stop every cold start |

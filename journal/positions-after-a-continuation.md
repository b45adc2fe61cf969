# A resumed stream skipped verdicts after a continuation

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** two testers (models that wrote none of the code). A client had streamed 8 verdicts, and the network was continued from a backup with 3. Resumed with its last id, the stream answered 200 and left out 5 new verdicts.

**Cause.** An id was a number among the verdicts, and a continuation uses numbers again. Paging by `from` had the same fault. Log time goes back too, so even a kept id could skip new disputes. Followers already compare histories.

**Fix.** An id ends with a tag of its history, and pages have it as a header, since they never gain keys. `position.rs` refuses with 410 a position past what any later anchor keeps. A silent rewind was not built: the client has acted on verdicts that are gone, and must learn that.

**Tests.** `crates/follower/tests/follower/positions.rs` resumes from every id and every `from`. Both sweeps failed before.

**Cost.** 0.5.0 refuses the new ids. After a fork all old positions are refused, since no anchor says where the sides parted.

**What remains.** An id of 0.5.0 can still skip across a continuation from a height of protocol 5: it looks like one given out afterwards. So can a pager that sends no header, once the new history has grown past its `from`.

## Why that cannot be mended

We tried taking every position that names no history for one of the first history. Nothing was skipped then. But a pager that follows 0.5.0's manual got 410 for each page after the anchor, for good, and so did a stream with an id that 0.5.0 gave out after a continuation. It was undone.

A stale reader and a sound one send the same bytes, so a node must serve both or neither. `a_pager_of_0_5_0_reads_all_of_a_continued_history` and `an_id_of_0_5_0_resumes` send the very requests that the expected failure wants refused.

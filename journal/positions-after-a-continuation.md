# A resumed stream skipped verdicts after a continuation

**Found by** two testers (models that wrote none of the code). A client had streamed 8 verdicts, and the network was continued from a backup with 3. Resumed with its last id, the stream answered 200 and left out 5 new verdicts.

**Cause.** An id was a number among the verdicts, and a continuation uses numbers again. Paging by `from` had the same fault. Log time goes back too, so even a kept id could skip new disputes. Followers already compare histories.

**Fix.** An id ends with a tag of its history, and pages have it as a header, since they never gain keys. `position.rs` refuses with 410 a position past what any later anchor keeps. A silent rewind was not built: the client has acted on verdicts that are gone, and must learn that.

**Tests.** `crates/follower/tests/follower/positions.rs` resumes from every id and every `from`. Both sweeps failed before.

**Cost.** 0.5.0 refuses the new ids. After a fork all old positions are refused, since no anchor says where the sides parted.

**What remains.** An id of 0.5.0 can still skip across a continuation from a height of protocol 5: it looks like one given out afterwards. So can a pager that sends no header, once the new history has grown past its `from`.

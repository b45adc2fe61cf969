# A client between two requests was told `late`

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** reading, while mending [a similar bug](counted-report-told-late.md).

**Cause.** An undisputed verdict lists no reports, so a report that had counted looked like one that never came. A follower said `late` by itself.

**Fix.** A node keeps such a block's reports with its account of the block, and answers `repeat`. A follower forwards such a report. Listing them in the verdict would have been exact for good,
but would change the format of every undisputed verdict.

**Left open.** A node forgot after 2,048 verdicts or a restart, and then said `late`. That was [mended later](late-after-a-restart.md).

**Tests.** `a_report_that_counted_is_a_repeat_after_its_undisputed_block_has_ended` and `only_a_validator_can_say_whether_a_report…` failed first. The pages' tests again use one client for each vote.

**What it caused.** A tester (a model that wrote none of the code) restarted one of a follower's two upstreams. One then said `repeat` and the other
`late`, and the follower answered 503 for good. It now passes on `late`, which both imply. The table of pairs has that cell.

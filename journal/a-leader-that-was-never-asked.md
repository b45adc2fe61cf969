# A waiting node never asked the old leader

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** the [seeded rolling upgrades](rolling-upgrades.md), in seeds 12, 16 and 26 of the first 28. It came with [the one rule](one-rule-for-the-release.md).

**How it showed.** A quorum was up and shared no release, and one node's status gave no advice for 120 s. Had that node's `--previous` been needed, the log would have halted.

**Cause.** A waiting node asked only seats that it had not heard in the last second, and any datagram of the old release counts as an answer. A node that kept sending was never asked, so it showed no stranger, and its parent counted no one.

**Fix.** Every third round asks all seats. **Test.** `a_leader_that_keeps_sending_is_asked_all_the_same`. **Cost.** None.

# A node that could not know said `late`

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** reading, as [what an earlier fix left open](late-after-a-restart.md).

**How it showed.** A report had counted on an undisputed block. A node that had passed the block by a snapshot gave it the same `late` as to one that never counted.

**Cause.** The index had no fingerprint of the report, and the node took that for a denial. It did the same after a rebuilt index, and for blocks that ended before the upgrade.

| Option | Outcome |
|---|---|
| Answer 503 | Not built. 0.5.0's manual tells clients to repeat until they get a 200 or a refusal. The node will never know, and for a block from before the upgrade no node will |
| Fetch the fingerprints from peers | Not built. Nothing certified holds them |
| Add `"uncertain": true` to the receipt | Taken. That manual says that answers may gain keys, and that `late` means only that the block has its verdict |

**Fix.** The index's checkpoint names the latest run of verdicts that came with all their reports. Outside it, a report without a fingerprint is uncertain. A follower passes that on, and adds it if one upstream says `repeat` and the other `late`.

**Tests.** `a_node_that_caught_up_from_a_snapshot_says_that_it_cannot_tell` replaces an expected failure that asked for `repeat`. `a_report_is_denied_only_if…` tests the store, and the follower's table has a new row. None was run without the fix, since they need the new key.

**Cost.** Two numbers in the checkpoint. After a snapshot the node is also unsure of older blocks that it did see. A client that ignores the key learns no more than before.

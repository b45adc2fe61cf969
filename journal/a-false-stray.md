# A node that called itself strayed, on a sound disk

Date: 2027-01-08 · Kind: bug · Crate: ordering · Status: replaced

**Found by** the check `fault-seeds`, with seed 425, after changes to the log's timing had moved it. The bug is as old as [the hold](the-hold.md).

A lying leader proposed two batches in the last view of a hold. One honest node notarized the first, and a quorum the second. That node's hold then ended, and it voted to finalize the second, as it may.
The certificate came back with its signature, in a view for which its list of held votes had another batch. That is exactly how a disk that has gone back shows, so it stopped, and said that it had strayed.
The liar said so too. Two of four are over a third, so the rest waited for good.

| Option | Verdict |
|---|---|
| Add that finalize vote to the list | It would need a sync of the journal before the vote, and a list that grows after its hold |
| Let the check ignore finalizations in the last held view | It would miss a true rollback there |
| Do not cast the vote | Chosen. Abstaining is always safe, and the next view's finalization covers the batch |

# A dispute lacked the report of a leaver

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** reading, after [fault seed 5000032](retired-keys-kept-their-say.md).

**How it showed.** Of four, one objects falsely, and one whose software signs plain reports has a change of keys that was put off. Its report was refused, so the objector went unslashed and the good block was rejected.
A bad block's backer escaped in the same way.

**Cause.** A plain report must have its verdict before its author leaves. Leavers were refused all such reports on new blocks, so that a thief cannot put off the loss of its key for good.

| Option | Verdict |
|---|---|
| Count them in any dispute | In a storm some dispute is always open, so the key would never go |
| Keep the window open until the handover | A vacating can wait without end for its roll call |
| **Count them once a dispute is 12 s old, if its reports and the leavers' make a quorum** | Kept. The others end a dispute long before that, unless they cannot |

The refusal is now temporary, as it was in 0.5.0: the node keeps the report and answers 202. In an era's last height it stays absolute, and the new key then gets a window.

**Tests.** `a_dispute_that_cannot_do_without_a_leavers_plain_report_gets_it`, which failed before, and `such_a_report_never_outlives_its_authors_era`.

**Cost.** A thief can put its handover off by 64 more heights whenever such a dispute is open as it falls due. Each dispute benches an accomplice.

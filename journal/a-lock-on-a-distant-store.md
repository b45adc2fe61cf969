# A fetch that hangs under a lock still costs good blocks

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: undone

**Found by** a check that [was restored](restoring-the-third-reviews-checks.md), in log time with the real ledger, planner and stock. It was not tried on real nodes.

**How it showed.** A store serves fetches side by side in 5 s, but none while one block's fetch hangs. Twenty shards send 400 blocks in two minutes.

| Shards' blocks are apart by | Good blocks passed on, and the longest wait | The same with a client that blocks its threads |
|---|---|---|
| 0 s | 59, 41 s | 0, 41 s |
| 1 s | 65, 45 s | 320, 111 s |
| 2 s | 66, 44 s | 301, 119 s |

Two shards are enough if fetches take 2 s, or if their blocks come in the same second.

**Likely cause.** [The earlier fix](turns-at-a-store.md) suspects the oldest fetch. Here good ones that began a little earlier are still under way, so they are ended first.
The one that hangs keeps the lock, or takes it again in the reopened source. That fix's test had fetches of 1 s in turn, where the one that hangs is always the oldest.

**An attempt, which was undone** (the patch beside this entry has its last form). Once a silence may be a jam, the fetches that were under way as it began are ended, and sit out.
If another then succeeds, they get their whole time again, one at a time. One that is caught in a second jam is passed on. Each cell has the three rows above, in order.

| Fetches that count as under way | Good blocks passed on | Longest wait in s | Passed on, with a blocking client |
|---|---|---|---|
| No change | 59, 65, 66 | 45 | 0, 320, 301 |
| Begun up to 1 s into the silence | 2, 0, 0 | 142 | 19, 72, 292 |
| Up to 3 s | 2, 0, 0 | 167 | 19, 73, 69 |
| Up to 2 s, and the first success renews all others' time | 2, 0, 0 | 152 | 19, 74, 66 |

So the cause is as supposed where fetches can be cancelled. But each form made a story wrong that had been right, and another shard's missing block late again.
The last two also broke the earlier fix's test, the last with a wait of 75 s. By the code, an ordinary outage of the store that ends within those 10 s would have its oldest blocks fetched one by one too.

**Fix.** None.

**Test.** `known_issue_a_fetch_that_hangs_under_a_lock_costs_no_verdict_on_a_distant_store` bounds those figures.

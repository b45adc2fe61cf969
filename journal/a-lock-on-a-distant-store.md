# A fetch that hangs under a lock still costs good blocks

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

**Fix.** None.

**Test.** `known_issue_a_fetch_that_hangs_under_a_lock_costs_no_verdict_on_a_distant_store` bounds those figures.

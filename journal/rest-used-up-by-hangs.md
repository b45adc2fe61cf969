# Hanging shards made the other shards' blocks late

Date: 2027-01-08 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes with one down, and a machine 2.2 times slow. **It is mended only in part.**

**How it showed.** Three shards sent a hanging block every 6 s. In 2 of 4 runs good blocks of other shards missed their minute, by up to 20 s. The slow lane hung for 9.4 s of every 12.

**Causes.** The first shard to hang was set back for four hangs, as if it were alone. The other shards' first hangs used that time up, so it was back at once.
Also, a lane that only waits for the log has spare time, and a hang that begins then cannot be interrupted.

**Fix.** For the first: earlier suspects rest as long as a later one does.

| Longest wait of another shard's good block, on real nodes | Before | After |
|---|---|---|
| The tester's script, four runs each | 36 to 38 s | 33 to 40 s |
| The same on an overloaded host, one run each | Over 100 s | Over 100 s |
| Hangs that sleep, in shards that also send good blocks, one run each | 79 s | 50 s |

So the gain shows only in the last row. Hangs are limited in CPU time, which is the likely cause of the second.

**Dropped.** A respite after each hang, in which a lane with other work runs no suspect's block. It took the last row to about 33 s, but the suspects' own good blocks from 125 to about 200 s.

**Tests.** `the_first_hangs_of_other_shards_do_not_use_up_a_shards_rest` fails without the fix. `known_issue_shards_that_begin_to_hang_at_once_leave_the_others_their_minute` shows what is left.

**Cost.** On a full lane, the good blocks of the first shard that hangs wait as long as those of the last.

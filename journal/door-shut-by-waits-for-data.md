# Stores that hung shut the door on idle lanes

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code). With 38 of 40 shards' fetches hanging, rejections took up to 74 s, and later 97 s.

**Cause.** The forecast took each seat without an answer for a run of 3 s, so it saw full lanes.

**Fix.** Behind a block that has had no answer for 10 s, it assumes that of no other unanswered block.

| 40 shards in log time, with an early form of the [scouts](scouts-for-swamped-stores.md) | Without | With |
|---|---|---|
| A store that takes 20 s | 33 s | 22 s |
| One that takes 29 s | 60 s | 54 s |
| One that hangs | 74 s | 32 s |

**Test.** `so_they_do_on_one_that_hangs_or_nearly_does`. It still passes now that the scouts are undone.

**Cost.** A lane that does run long, unanswered blocks behind a missing one is thought to be freer than it is.

# Old disputes, and plots that fit

Date: 2027-01-06 · Kind: bug · Crate: pages · Status: stands

## Finding disputes

The overview listed disputes from memory, so a restart lost them, and nothing led from a validator to its slashes. The archive
is indexed only by sequence and by shard and slot.

| Option | Cost |
|---|---|
| Tables in `index.redb` | Instant, but a change to the data folder, its upgrade and its repair, for the sake of a page |
| Search everything at each start | 576,000 verdicts for each day of history, on every node, though nobody may look |
| **Search backward on request, and remember** | 150 ms a request, charged to the asker like any bulk read. An old slash takes many refreshes to find |

Only the last was built, and it was not timed on a long history. The ledger counts each validator's slashes, so a search for them
stops at the last, and a validator with none costs nothing. If old slashes are looked up often, the first option is the next step.

The verdict that benched a validator needs no index: the ledger has its time, and verdicts are in order of time.

## Plots at 390 px

Plots were 960 units wide and scaled as a whole, with a least width of 640 px, so a phone showed half. Scaling them to fit would
make 12 px text about 4 px. Drawing each twice would double a report. So `x` is now a percentage and everything else is in pixels.
A path cannot hold percentages, so marks are grouped by column, each in a nested `svg`. Legends became HTML, which wraps.

## A wrong guess in the tests

The browser tests first ran their networks at a CPU share of 1, as a machine with 32 cores allows. With other work on it, the lanes
starved, good blocks were disputed, and the test that follows "the" dispute followed another. They now run at 0.02.

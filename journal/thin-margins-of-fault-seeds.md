# What the slowest fault seeds wait for

Date: 2027-01-08 · Kind: bug · Crate: faultsim · Status: stands

**The problem.** Seed 15000023 was late, by 0.26 s when it was found and by 12.8 s when we traced it. Four seeds in CI had 1 to 2 s to spare. Three soaks of real nodes had missed the minute after outages in a row.

All five have heights of 3 to 4 s.

| Seed | Its slowest block | What it waits for |
|---|---|---|
| 15000023 | Overlong, with a lying backer | 21 s from the restart to the first final height, of which 12.4 s are seven syncs before the node sends anything. Then a handover, which takes 11 s more than a height |
| 10000119, 30000015 | Its data is withheld | Lanes give the data 30 s from the logging, whatever the pace. The door and the closing add six heights |
| 295, 297 | Good, with a false objection and exactly `q` reports | The wait for a rescue runs to an age of 38 to 48 s, and none comes |

## The syncs of a start

Five of the seven were redb's. A node never closes its index, so redb repairs it at each opening.

| Option | Verdict |
|---|---|
| Close the index | A crash, which is what matters, would still cost them |
| Skip those syncs | A power cut during a start could then tear the index, and a node would report damage where there is none |
| Keep the repair's writes and syncs in memory, and play them in order before the next commit | Chosen. Every crash leaves a state that it could have left before |

One sync stays. After a kill, the last commit may be only in the page cache, and the journal is pruned on its word.
This alone took the seed from 72.8 to 63.5 s.

A handover costs two syncs in a row, of the data folder and of the copy beside the record, and the era's first vote costs two more. We left those: one in the background would weaken rule T3.

## The waits

Data is now due sooner on slow heights. Ending the wait for a rescue sooner was declined: it would reject good blocks that a late honest lane saves.
For a while, terms that ended early made things worse. Each nullified term costs a third sync, so seed 295's heights went from 3.9 to 5.9 s. Terms no longer end early on such heights.

| Seed | Before | With early ends | After |
|---|---|---|---|
| 15000023 | 72.8 s | 54.2 s | 53.7 s |
| 10000119 | 58.2 s | 64.1 s | 52.9 s |
| 295 | 54.8 s | 66.3 s | 57.5 s |
| 297 | 60.8 s | 68.9 s | 53.0 s |

Many changes lie between the columns, and any change moves a seed by seconds either way. So only the sum is shown, and the margins are still thin.

## Outages in a row

Seeds from 50,000,000 draw the soak's faults: all killed, over a third killed, or a split, for 0.2 to 25 s, soon after the last hold or inside it.
In the first 64 the longest wait from the last outage's end was 44 s. So these faults alone do not explain the soaks' 77 s. Their lanes shared cores, which the simulation does not model, and we have not shown that to be the cause.

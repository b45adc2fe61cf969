# Shards that send bad blocks, and a door for slow heights

Date: 2027-01-07 · Kind: decision · Crate: ledger · Status: stands

A reviewer's simulated attacks made good blocks late while everything stayed right. All runs are of the `cartel` example at 900 validators with a silent third, on one seed.
*Late* counts the good blocks of honest shards that waited over 60 s.

## Bad producers took everyone's lanes

Turns at the door were fair by the block, but a refusal costs about 100 runs of 1.4 s, and a good block 41 to 70 runs of 0.5 s. I had guessed that the cause was disputes or withheld data.
It was neither: 20 producers of 30 s blocks were enough, with 25 disputes in five minutes.

| Late, and the longest wait | 20 producers | And 160 honest starved | And 300 objectors | 10 producers, 160 starved |
|---|---|---|---|---|
| Before, 300 s | 574; 183 s | 742; 423 s | 697; 363 s | 831; 210 s |
| After three refusals, a shard's new blocks go 60 s later (200 s) | 0; 34 s | 0; 58 s, and a median of 21 s | 5; 64 s | 0; 44 s |
| **Its open blocks too, and by 120 s** (300 s) | 0; 34 s | 0; 59 s, and a median of 2.7 s | 0; 56 s | 0; 47 s |

At 60 s the bad blocks aged into the queue again. The longest waits that remain are from the first minute, before any shard has three refusals. The bad shards' own blocks now wait up to 200 s, where they waited 90.

A count of refusals did not see valid blocks of 0.95 s whose data 160 honest validators lack. They are accepted after some 300 runs, and left 548 of 660 late, for up to 375 s. Such a block now counts like a refusal once it has had
140 runs, which left none late (53 s). Only runs that were asked for count, and only passes by validators who are not written off. Otherwise a passing third could get good blocks set back, which took one corner from 122 to 160 s.

Charging every shard for its exact lane time would be one rule in place of two. I did not build it, because good blocks differ eightfold in length, and it would reorder them by 15 s in a backlog that has no time to spare.

In a network of four, the set-back kept a good block behind a backlog for 60 s. A block now gets its turn back once over `f` support it.

## Lanes idled while censors led

With every block at 0.8 s, heights of 2 s and a censoring third, four seeds had 60, 87, 0 and 26 of 1,334 late. The lanes were not full. The door let in 3.5 s of work, and censors' terms log no answers for longer than that.

| Work that the door lets in | Longest wait on two of those seeds |
|---|---|
| 1.5 s and one height | Over 60 s and 72 s |
| **1.5 s and three heights** | 57 and 55 s |
| That, and planning 290 blocks in place of 180 | 53 and 50 s. It costs every node CPU in a backlog, so it lost |

In the seed with 87, no block closed for about 30 s at the end, which fits a run of censors' terms.

Add 300 objectors to either the slow heights or the censors, and 10 to 14 of 800 blocks still take up to 67 s (60 of 1,000 and 71 s before). They wait 8 to 18 s at the door and then up to 55 s in the log. A skip list is 160 s old at
that pace before it counts, so each block takes 80 runs, and the slowest lane is over full. A door of 20 s gave 69 s, and half the lanes' share for disputes 67 s. An earlier deadline for disputes would let more backers escape in every storm.

The waste was elsewhere. Each new dispute had its sample run the block before all else, which dated from when the sample bore an opener out. On four seeds of 110 s:

| Late, of 734 | With heights of 2 s | With censors who pass |
|---|---|---|
| Before (one seed) | 9; 68 s | 33; 68 s |
| Disputes end at 45 s, or 8 s after they open (one seed) | 7; 65 s | 54; 72 s |
| No share for old disputes once a block is 22 s old (one seed) | 10; 65 s | 17; 68 s |
| **No runs for the sample while undisputed blocks are behind** (three seeds) | 0, 0, 0; 58 s | 0, 53, 0; 74 s |
| All three (four seeds) | 0, 0, 1, 0; 61 s | 0, 0, 5, 0; 63 s |

The other two did not finish the job, and the first changes the ledger. So censors who also pass and object still make blocks late on some seeds.

## Floods of objections

`silent-objectors` forced 215, 205 and 200 rejections on three seeds. Setting long blocks back by 300 times their length, not 100, gave 205, 191 and 197. With 30 crews in place of 40 the first two were 183 and 187; 80 crews alone gave 233 and 236.

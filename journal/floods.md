# Stopping floods at backing

## Problem

Backers were drawn until three vouched, so a third could back almost any block. We took that for a matter of punishing
liars. Neighbours of the scenarios showed that it also breaks P7: 200 bad blocks a minute, backed by 299 liars, filled the
lanes, and good blocks expired in the queue. Blocks of 1.5 to 3 s were the worst, since they open no dispute and cost no one.

## Options

| Option | Why not, or why |
|---|---|
| Always ask for a margin of vouches | Every calm block would wait for more and slower backers |
| Ask for it on a shard that has just had a bad block | By arithmetic, 40 shards give 40 free blocks each time the suspicion lapses, more than a window can judge. It needs state for each shard. Not built |
| Ask for it when disputes queue | False objections would switch it on when lanes have least to spare, and a 1.5 s flood opens no dispute. Not built |
| **Ask for it where backers have passed, and everywhere for a minute once four such blocks are open** | A calm network pays nothing, and 79% of a third's bad blocks give themselves away in the first draw |

Two seeds each, before (`51c3c21`) and with the margin (the work that became `4fbd77f`, where `K_MARGIN=0` switches it off):

| Flood, 200 a minute | Good rejected | Bad blocks backed, of 1,066 | Longest wait |
|---|---|---|---|
| 1.5 s blocks | 482 → 0 | 235 → 17 | 52 → 32 s |
| 2.5 s blocks | 347 → 0 | 67 → 28 | 52 → 34 s |
| 3.1 s blocks | 83 → 0 | 875 → 22, all punished | 52 → 29 s |
| Runaways, with the third covering | 102 → 0 | 985 → 13 | 51 → 49 s |

In the last row 404 honest openers had been benched as unconfirmed, and now none. Serving doubted blocks after other
seats then took `cartel-flood`'s undisputed median from 7.7 to 4.2 s.

## The price

- A bad block that a third vouches for takes about 66 draws to reject, where it took 20. The 22 comes from P7: a third that
  passes on a good block must almost never get there.
- The margin is a majority vote on whether the block is within `back_limit`. A block of 0.8 s is now rejected once estimates
  run about 1.25× high, where it took 1.45×. Weighing a pass less than a vouch would move that, and let more floods through.
  We did not build it.
- A third can keep the network wary by passing, for free. That costs time, and lanes: see [queue.md](queue.md#a-third-that-stalls).

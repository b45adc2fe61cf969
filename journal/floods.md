# Stopping floods at backing

Date: 2027-01-06 · Kind: decision · Crate: ledger · Status: stands

## Problem

Backers were drawn until three vouched, so a third could back almost any block. We took that for a matter of punishing
liars. Neighbours of the scenarios showed that it also breaks P7: 200 bad blocks a minute, backed by 299 liars, filled the
lanes, and good blocks expired in the queue. Blocks of 1.5 to 3 s were the worst, since they open no dispute and cost no one.

## Options

| Option | Why not, or why |
|---|---|
| Always ask for a margin of vouches | Every calm block would wait for more and slower backers |
| Ask for it on a shard that has just had a bad block | By arithmetic, 40 shards give 40 free blocks each time the suspicion lapses, more than a window can judge. It needs state for each shard. Added later beside the last option, for a lone producer |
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

## The rival: holding a shard back

A shard whose last block is in dispute or was rejected has its blocks wait until they are 20 s old. It cannot be longer by much, since
they may be good and P5 gives them a minute. `a100471` is the rival alone and `b5bfd5e` has both; `cb28324` has the margin alone.

`cartel-flood` with blocks of four lengths, seeds 93000 to 93005: 4,398 bad blocks in each row. Waits are the worst seed's.

| Bad blocks | Defence | Disputed | Punished | Accepted | Good rejected | Undisputed median | p99 |
|---|---|---|---|---|---|---|---|
| Runaways | **Margin** | 56 | 56 | 0 | 0 | 4.3 s | 12.0 s |
| | Hold back | 4,343 | 258 | 0 | 9 | 27.2 s | 50.8 s |
| | Hold back for 39 s | 2,916 | 493 | 0 | 11 | 26.5 s | 51.1 s |
| | Both | 51 | 51 | 0 | 0 | 11.5 s | 32.6 s |
| 3.1 s | **Margin** | 51 | 51 | 0 | 0 | 4.3 s | 12.0 s |
| | Hold back | 4,365 | 152 | 0 | 14 | 28.7 s | 50.8 s |
| | Both | 52 | 52 | 0 | 0 | 12.0 s | 32.5 s |
| 2.9 s | **Margin** | 54 | 54 | 0 | 0 | 4.3 s | 12.4 s |
| | Hold back | 4,385 | 135 | 0 | 0 | 37.2 s | 46.3 s |
| | Both | 57 | 57 | 0 | 0 | 12.1 s | 32.1 s |
| 2.5 s | **Margin** | 3 | 3 | 100 | 0 | 4.4 s | 13.7 s |
| | Hold back | 288 | 12 | 252 | 25 | 46.8 s | 51.5 s |
| | Both | 7 | 7 | 103 | 0 | 11.7 s | 34.2 s |

Holding back only delays a flood: every block must still have its verdict, so the same number arrive 20 s later. It also lets one false
objection delay an honest shard, which took `mixed`'s undisputed p99 from 4.6 to 22.8 s. The margin stays, alone.

## A producer against honest backers

A bad block takes 22 or more backers a second each, and its producer has no stake. One shard could keep ten in backing, which also
counted as a flood and held every shard to the margin. The alarm named no one.

Delaying its blocks saves nothing, as above, and rejecting them unseen would reject its good ones. What is left is to refuse to log
them. Each refused block puts its shard 5 s in debt, just under the usual 6 s between blocks, so a shard at the usual pace is not turned away.
Only backers' refusals count. Liars can lose a dispute for a good block, but cannot get it refused.

Each flooder sends 4 blocks a second for 3 minutes. One seed, on `8b40e9e` and with the change:

| Flooders | Bad blocks judged in 3 minutes | Other shards' median | p99 |
|---|---|---|---|
| None | | 2.7 s | 4.4 s |
| 1, runaways | 467 → 46 | 3.4 → 2.7 s | 5.6 → 4.4 s |
| 1, invalid | 521 → 46 | 3.4 → 2.7 s | 5.5 → 4.4 s |
| 4, runaways | 1,385 → 208 | 4.3 → 2.8 s | 6.8 → 4.9 s |
| 20, runaways | 4,297 → 1,206 | 5.7 → 2.8 s | 8.5 → 8.3 s |

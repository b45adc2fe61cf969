# Forty shards on thin lines

Date: 2027-01-10 · Kind: bug · Crate: testnet · Status: stands

## The problem

In `forty_shards_that_overload…`, four validators are sent 1,120 blocks in 168 s, and each can fetch only a few a second. When the story moved from stores to modelled lines it failed its limits, and `a1c64a56` gave it a new one.
That assumed that every line must take in every block. **The assumption was wrong.** A block needs three of the four, so arithmetic allows all the old limits.

| Blocks a second on a line | The old limit, s | The least with three fetches a block | With four | The wait before | Now |
|---|---|---|---|---|---|
| 5 | 80 | 0 | 56 | 55 | 13 |
| 4 | 80 | 42 | 112 | 122 | 53 |
| 3 | 170 | 112 | 205 | 232 | **205** |
| 2 | 360 | 252 | 392 | 436 | **390** |

## Two causes

**The model never gave a line's time back.** A node ends the fetch for a duty that it no longer has. The simulator kept its turn on the line, so each seat that the planner moved cost two fetches. A tester (a model that wrote none of the code) found the same. That is mended, and it is all of the gain in the table.

**Seats go by the lanes' queues, and not by the lines'.** At the three slower rates together, the validators finished 2,924, 2,220, 2,895 and 1,995 fetches of 3,360 blocks. At one moment two of them had 349 and 348 fetches waiting, and the others 157 and 54.
A validator that has said that it lacks a block's data keeps fetching it, and nothing more is planned for a parked block. So those who are far behind keep their blocks, while the other two lose theirs and are seated again. The waits are those of a line that takes in every block.

My first guess was that all four fetch everything. The counts showed otherwise.

## What is left

The second cause is K115, and is not mended. The old limits are back: the first two hold, and the last two are an expected failure. The story's lower bound is now the third column. It used to be 60 s, which the two faster lines now beat.

A mend could count a validator's `no-data` passes as a queue when seats are chosen. I did not try that, nor did I see whether real carriers do the same, since the simulator's blocks name no bytes.

# A wait for data is no slow machine

Date: 2027-01-08 · Kind: decision · Crate: planner · Status: stands

## The problem

With data on demand, a validator that is asked to run a block may first have to fetch it. Nothing in the log says so, and the planner reads only the log.
I gave the simulator `traffic.fetch`, under which each fetch takes 0.25 to 1.75 times a stated time. Two slow shards of 13 then got a third of the validators written off for good, and every shard's blocks ran 100 times.

## The design

The planner takes the median of how much later a block's answers come than their runs explain (`data_wait.rs`). Seats have up to twice that before they are overdue, since fetches that share an uplink end one after another.
A shard's next block starts with the lesser wait of its last two. That time holds no lane in the forecast, and is taken off before the forecast learns how slow lanes are.

These are simulated medians of six seeds, with 300 validators and 13 shards unless stated.

| Fetches | Runs a block before | Now | p99 wait before, s | Now |
|---|---|---|---|---|
| None | 37 | 37 | 2.8 | 2.8 |
| 8 s on two shards | 100 | 39 | 13.0 | 15.8 |
| 4 s on all | 93 | 37 | 7.8 | 9.7 |
| 6 s on two of three shards, 21 validators | 14 | 12 | 10.1 | 12.1 |

**The slow shards' own blocks take a fifth longer.** Asking three times as many validators did find quicker fetches here. But a simulated fetch does not slow the others, and real ones share the producer's uplink.
`tests/slow_data.rs` checks that the other shards' longest wait stays within a second of what it is without fetches.

## What failed

- **Counting only what exceeds the network's common delay.** With slow data on every shard that delay took up the median, and the slower half were still blamed: 91 runs a block.
- **Twice the median from the first answers on.** Answers that censors had held back looked like slow data, and the slowest disputes of 12 seeds of `silent-third` went from 13.6 to 17.0 s.
  A block's own answers now excuse no more than the latest of them. On 36 new seeds the mean p99s are then 13.2 / 6.3 s, with and without the change.
- **Giving up seats on a block that has no answer at all.** After 13 s it had three times the seats, and after 23 s everyone, each with a download. That now begins 20 s later.

## What is left

Among 21 validators a block has so few answers that the median is rough, and in the first version some were still named at times. I did not count them again. A producer can also serve a minority late on purpose, which looks like their own lateness. Neither costs stake.

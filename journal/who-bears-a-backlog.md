# Shards that keep their usual pace share a backlog

Date: 2027-01-10 · Kind: decision · Crate: planner · Status: stands

## The problem

In `world-outage` on 120 machines, the blocks that were sent from 60 to 70 s waited 21 s at the median in the 25 hot shards, and 8 s in the other 100. Among the hot ones, shard 24 waited 4.5 s longer than shard 0. A later run, with tosses, showed both again: 14 s against 7, and 4.7 s.

Each block moves its shard's clock on by 5 s, which was meant to be less than a slot. With slots of a second, every clock is soon as far ahead as it can be. Shards then go round by turns, so those with one block a second get all in, and those with six bear
the whole backlog. The clocks of all that were served in one height are equal too, and ties went to the lowest shard.

Plain oldest first would let a flood make every shard late. A busy shard differs from a flood only in its past, so the planner now averages each shard's accepted blocks while the door has room.

## The trials

These are simulated p99s in seconds, disputed / undisputed, with the undisputed median in brackets. The first rows are `world-outage` for 75 s with `--height-interval 750ms --vote-round 350ms`, which is about the pace on real machines.
The last has a third of its validators and two-fifths of its load, on the scenario's lines. No seed was tuned on.

| Seed | Before | Ties go by waits | **And oldest first within the usual pace** |
|---|---|---|---|
| 8103 | 13.1 / 16.1 (7.7) | 12.6 / 15.1 (7.9) | 10.4 / 14.3 (9.0) |
| 8104 | 12.8 / 17.1 (8.0) | 13.5 / 16.3 (8.3) | 12.2 / 14.8 (9.9) |
| 8105 | 14.3 / 17.5 (7.8) | 13.9 / 16.0 (8.0) | 13.1 / 16.7 (10.4) |
| 8106, among 340 | 13.6 / 16.3 (4.8) | 13.5 / 15.9 (4.7) | 11.1 / 11.8 (7.5) |

**The slowest gain 1 to 4.5 s, and the median loses 1 to 3 s.** The quiet shards pay: among 340 their p99 rose from 5.9 to 11.8 s. We chose the p99, since that is what the target names. It has not been compared on real processes.

A shard may log at 1.5 times its usual pace, and 5 s of that at once. Beyond that it waits for all who do not. A producer can earn a large share by sending much while there is room, and then shares a loss of capacity like any other busy shard.
Nothing changes for a shard whose clock is less than a minute ahead, and those still go first.

## What failed

| Trial | Result |
|---|---|
| Move the one clock on by the shard's usual spacing, for the lanes as well as the door ([the patch](who-bears-a-backlog.patch)) | 19.0 / 23.9 against 14.4 / 17.3 on seed 8102, while the quiet shards' p99 halved. We take it that the charges for bad blocks, which the saturated clocks had hidden, then put the hot shards last on the lanes |
| Let waits break every tie | `the_heaviest_good_blocks_keep_their_minute_under_censors` waited 73 s on one seed. Shards with slots of 6 s still go by their open blocks |

# Sure places for too many shards

Date: 2027-01-10 · Kind: bug · Crate: planner · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes, in 3 of 3 runs.

**How it showed.** With no fault and no liar, each of 512 shards sent two good blocks of 0.66 s. After five minutes, 388
of the 1,024 were rejected as `unchecked`. The same blocks from 40 shards were all held at the door, and none was rejected.

**Cause.** There were two. The door logged two blocks of every shard whatever the lanes' queues, so the work in the log grew
with the shards. And B7 rejected a block after five minutes without an answer, though no one had been free to run it.

## The door

| Option | Outcome |
|---|---|
| No sure places | Not built. They keep a quiet shard's wait short beside a flood |
| Cap them by the forecast's queues | Not built. The planner books only 16 s ahead, so it cannot see a longer queue |
| Cap them by the usual length of a block | Not built. After tiny blocks, a burst of long ones would all get in |
| **Cap them by count, taking each block to be of `back_limit`** | Chosen at first: a minute of the median validator's lanes. The last section replaces it |

The third row also applies to the door's ordinary room, which goes by the usual length. So all blocks together have a
second cap, of four minutes. One cap of a minute would be simpler, but 80 blocks in flight would slow tiny blocks
on four validators. For 900 validators and 40 shards, neither cap is ever reached.

A rerun on a crowded host showed a third hole. The lanes got about a quarter of a core each, and the open blocks grew from 93
to 168 in 69 s while 14 were accepted. The forecast takes an overdue run for done, so the door went on at the nominal rate.
It now also counts the open blocks at the usual length, and stops at a minute of those.

Shards whose turns had all come were ranked by number. Sure places had hidden that, and without them the high numbers
would starve. The shard that has gone without for longest is now first.

The simulator's lying leader ignores both caps, as it ignored the sure places.

## B7

The block now lapses, and can be sent again. The alarm is `unchecked`, with the shard. `bad-producer` is raised only for a
block that is parked, since that takes more claims than liars can make. A descendant that lapses with its ancestor raises none.
This ends the rejections of K18 and K49. Their waits remain.

We first took the lapse out of the canvass, since it does no harm. `no_choice_of_entries_and_times_gets_a_good_block_rejected`
then had censors let the block lapse. So voters canvass before it, as they did before the rejection.

## What it costs, and what is left

On a small network with many shards, a shard's first block can now get 503. Four single lanes have at most 320 blocks open, however
tiny.

One timer can still reject a good block (B4). Where `n = 3f`, `f` vote for it, `f` against, and the rest have been
unheard for 28 s, it is found bad. For a good block that takes `2f` liars and absent validators together, and P5 asks for a
verdict, since a quorum is up. We left it.

## Tests

These failed before the fix: `however_many_shards_wait_the_log_holds_only_work_that_the_lanes_can_do_before_it_lapses` (2,048 were open),
`no_clock_rejects_a_block_and_one_that_no_one_answers_lapses_without_blame` and
`a_three_way_split_lapses_and_is_accepted_when_it_is_sent_again`. `shards_that_are_too_many_for_a_place_each_get_theirs_in_turn`
guards the new order.

In the simulator, the tester's burst had 240 rejections before the fix. `a_burst_from_hundreds_of_shards_waits_at_the_door_and_none_of_it_lapses`
now sees all 1,024 accepted.

On real nodes the host was too crowded for blocks of 0.66 s, so the rerun had blocks of 0.26 s, at a load average of up to 360
on 32 cores. All 1,024 were accepted in 705 s, with no lapse, and at most 320 were open. But none was accepted for three minutes at
the peak of that load. We did not find out whether the host alone explains that. A guess is that W9's guard for blocks of over
200 s spreads starved lanes over many blocks.

## The first cap slowed tiny blocks

The check `virtual-tests` then failed in `a_snapshot_is_fetched_once_and_beside_the_full_batches_above_it`. Four validators
took 80 instant blocks in two heights, about 160 a second, of the 333 that were offered. The ordinary room was smaller than
the sure places there, so the second cap did not spare tiny blocks as we had thought.

The sure places now have the same two caps as the ordinary room, and none of their own. That test passes unchanged. The cost is that
after tiny blocks, the sure places of a burst of long ones can fill four minutes of the lanes, and not one.

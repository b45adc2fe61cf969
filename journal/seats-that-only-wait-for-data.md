# Shards without data made the others late

Date: 2027-01-09 · Kind: bug · Crate: planner · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes.

**How it showed.** 30 of 40 shards had no data from their first block on. The others' blocks of 2 ms waited 78 s after 160 s of load, though every lane was idle. Simulated for 200 s, they waited 94 s.

**Cause.** A shard with no accepted block has a guessed length. The forecast ran such seats one after another, which was more than a second of lane time for each second.
Its queues grew until the planner gave later blocks no seats.

**Fix.** The forecast already notices a lane whose earlier block has stalled without any answer. Behind that, a block that no one has answered within `overrun` now takes none of the lane's time.

**Test.** `many_shards_without_data_make_no_other_late_among_four_validators`. Its scenario took 94 s before, and takes 1.4 s now. In one rerun of the tester's script, no good block was late.

**Cost.** On lanes that are really behind, beside a shard without data, seats look overdue sooner. That was not measured.

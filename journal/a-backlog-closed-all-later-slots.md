# A backlog closed every slot above a shard's highest

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), with no fault. A new shard numbered its slots by Unix time, and sent 1,200 blocks newest first. After a
later pause of ten minutes, every higher slot was refused for good.

**Cause.** The ledger keeps 1,024 runs of free slots, and gives up the one that was used longest ago. Newest first, that is the run above the newest
block. Only the share that is kept for the next key had protected it, and with slots above 2^28 the run below could supply that.

**Fix.** Only a *gap* is given up: not the first run, not the last, and none of 2^23 slots or more. Sparing just the last would have left two more
cases, a producer that counts down and one that once used a stray high slot. At most 512 runs are that long, so there is always a gap to give up.

**Test.** `a_backlog_in_any_order_leaves_open_the_slots_on_both_sides_of_it`, which failed without the fix. A shard that lost its slots under an earlier
release does not get them back, since the ledger no longer knows which were used.

**Rerun.** What first showed it passed once on real processes after the fix.

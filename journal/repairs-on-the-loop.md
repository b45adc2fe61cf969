# A repair held up votes

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code).

## How it showed

A node of a bare quorum had syncs of 2 s, and its `verdicts` was cut to nothing. Heights took 10 s, and blocks up to 73 s or more, against 18 s without the damage. The repair would have taken 20 minutes for 20,000 verdicts.

## Cause

Flushes and the filling of holes ran in the background, but repairs did not. Each 128 verdicts cost the node's loop two syncs or more.

## Fix

Repairs are a third kind of background job, and take turns with filling. A repair asks for a whole page of up to 2,000 verdicts, since it now begins at most once a tick.

I first gave repairs the rest that filling has, four times the job's length. In the simulation a verdict that rotted just after its flush was then not served by that node for 67 s. So a repair rests only after it has put verdicts back, and only for as long as that took.

## Test

`repairs_on_a_slow_disk_that_is_needed_hold_up_no_vote` compares 200 s with and without rot. Without the fix it made 285 heights against 319.

## Cost

One flipped bit fetches up to 160 kB, where it fetched about 15 kB.

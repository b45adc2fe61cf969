# Four finds in the refills and the ages

Date: 2027-01-10 · Kind: review · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), in 30 minutes on real processes of the latest fixes. Each find was
repeated, and has a control that passes. None has a fix or a test yet. The causes come from reading.

| Row | How it showed | Cause |
|---|---|---|
| K117 | Each of four nodes was stopped, lost its blocks' files but kept the empty mark `read-N`, and was started. The next followed on its 200. Two runs lost 29 and 28 of 30 blocks. With the mark deleted too, none was lost | `Comeback::is_over` counts only debts from the mark on, though an older debt at a start proves a loss. `missing_files` also showed only 10 to 22 of the 30 |
| K171 | `prepare` did a forbidden act, or returned an error, for 35 s. It then panicked for 4 to 8 s. Four of four runs rejected the good block. With the faults in the other order it was accepted | `Job::note_wait` leaves only the wait for bytes out of a block's age, and not the time for which it was `stuck` |
| K171 | The nodes restarted in turn while a block waited for its code. The compiler then panicked for 12 s. Two of two runs rejected the block | `parked_us` is only in memory |
| K179 | A follower had a full upstream, one on a line of 24 Mbit/s, and a sound one, with eight shards sending. The longest waits were 74 and 97 s, and 3 s with no full disk | Since [the fix for a full upstream](a-full-upstream-answered-for-both.md), `Route::upload` waits out the thin one after `busy`, and never tries the third |

K171 has now come back three times, because each lane works out a block's age for itself. The ledger knows when a block was parked,
so the age should probably come from there.

## What held

Eight restores, erasures, wipes and kills in turn under load gave no early 200, going by the files on disk. Four restarts in the wait for
the elected held. Late code was accepted with 12 nodes, with three lanes, and 70 s late. Nothing ran with over 35 validators.

## Leads

- A restored node's two minutes without a file also pass while it still fetches verdicts. After a long fetch it may give 200 without its files.
- Many blocks that always do a forbidden act keep ending workers, which may delay other shards.
- A second erasure during a refill has no mark to show it.

## A check that can fail on a crowded host

The check `wasmtime-chain` failed once, at a load average of up to 190 on 32 cores. `check-executor` timed one unit of the example's
debug build at just over its limit of 1 ms. At a load of about 90, four more runs gave 0.49 to 0.84 ms. Neither the example nor the code
that times it has changed since 0.7.0. The example's units leave too little margin, and should be smaller.

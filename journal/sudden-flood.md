# A sudden flood denied a working checker its dispute

Date: 2027-01-09 · Kind: decision · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.
**How it showed.** A third each objected to a good block at the same moment, and withheld nothing. One logged timeout opened no dispute.
Its block was accepted and no one was slashed. That happened in 2 of 2 runs among 36 validators and 2 of 3 among 21, and in none of 7 before [D1's limit](objecting-third.md).

**Cause.** `sits_out_a_flood` takes the lack of a report for withholding, even where no one can have reported yet.
The objection is then only a vote. The block still needs its margin, and bad blocks are untouched.

## What was tried

Each try kept a short block without its class while its objector might yet report. That needs no new hashed field, and changes nothing without a flood.
A quorum has *helped* once `q` validators have a report that spares them the limit.

Cells are the longest wait in simulated `silent-objectors`. *Usual* is seed 34, with the objectors slashed in brackets.
*Heavy* has `traffic.work = "2s"` for 60 s, on seeds from 34.

| The block waits | Usual | Heavy |
|---|---|---|
| Never, as it stands | 25.9 s (299) | 46.8, 50.4, 51.2, 46.2, 49.6, 48.3 s |
| Until a quorum has helped | 25.9 s (299) | 47.5, **61.2**, 43.8 s |
| The same, and until it is 6 s old | 43.7 s (211) | 47.5, **61.2**, 43.8 s |
| The same, 12 s | **104.9 s** (167) | 50.6, 44.0, 43.1 s |
| The same, 24 s | 34.7 s (281) | **67.2 s** |
| As the last, but only if the flood is younger than the block | 27.6 s (299) | **63.5**, **60.6**, 53.3, 59.7, 52.7, 57.2 s |

Each made verdicts late that had been on time, so none was kept. The wait of 24 s also took an undisputed block's median from 3.6 to 24.8 s, and its runs from 49 to 94.
The wait for a quorum alone came closest, but would still deny a checker who is slower than that quorum.
Only the last row was run on the tester's case among 21. Its check passed in 3 tries, with 19 of 21 objections disputed. The other two were not seen in the log.

**Wrong guess.** I took the wait to be free, since it opens no dispute. Two likely costs were not traced:
the planner has a block without a class run further, and a held objection opens its dispute when the flood dips, by which time its block is old.

**Not built.** To open every dispute until a quorum has helped. By arithmetic, a burst on 40 heavy blocks is then 72 s of the slowest needed lane.
A better try may be a wait that the planner knows of, and that only the objector's own report can turn into a dispute.

## Fix

The limit is [deleted](objecting-third.md#the-rule-is-gone), at the cost of the minute beside a whole third of such objectors.

**Test.** `each_of_a_third_that_objects_at_one_moment_gets_its_dispute`. With the limit, 18 of its 49 objections got one.

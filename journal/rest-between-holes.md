# A slow disk rested for 40 s between two short writes

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** fault seed 107, once a trial of [another fix](restored-before-a-move.md) had changed its timing.

**How it showed.** With syncs of 2 s, a wiped node voted again, and 71 s later still served none of the old verdicts. The run failed as `no progress`.

**Cause.** It was no halt. The node had installed two snapshots, so it had two holes, of 13 and 40 verdicts. A write takes six syncs however small it is, and earns a rest of four times as long, up to 40 s.
So the second hole's verdicts lay in memory from 190 s, and would have been on disk at 236 s. One hole of two pages would have waited in the same way.

**Fix.** The write that ends a hole waits for no rest. A long job still rests between all its other writes.

**Test.** `a_slow_disk_takes_no_rest_between_two_short_holes` failed without the fix. With it, the seed passes under the trial's timing too.

**Cost.** One rest fewer for each hole.

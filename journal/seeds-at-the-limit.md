# Two fault seeds missed their minute

Date: 2027-01-08 · Kind: bug · Crate: faultsim · Status: stands

**Found by** the check `fault-seeds`, after [a fix for other seeds](objectors-beside-the-benched.md). Their plans and limits are unchanged.

## 10000069: 68.5 s

Six validators are trusted on disks with syncs of 1.6 s. The first term after the jump had three honest leaders, whose voters split three to two, and it took 14 s to fail.

**Cause.** Every failed term between a jump and the first batch made each node sync its journal. The best ticket's holder was in that sync while the others held their contest.

**Fix.** Only the jump itself is synced. Failed terms reach any later view again. The wait is now 53.0 s.

**What failed.** A leader that resigns once over `f` have voted for a rival changed nothing. Exactly `f` had, and a node that had just started sat the view out. That rule is not in the code.
I also took a refusal to replace its author's hint as a voice. It does not.

## 614: 61.2 s

Three of four are up after an outage, and the slowest lane is busy for all of that time. So only less work, or a better order, could help.

| Change | Longest wait |
|---|---|
| None | 61.2 s |
| A rescue (W9) no longer puts a newer block first for lanes that already have a seat on it | 60.6 s |
| Also, a backer that refused a finished run keeps it if it is asked at once to check the block. It ran an invalid block three times, and now twice | 59.1 s |

The second also took seed 511 from 59.6 to 36.1 s, and 767 from 57.9 to 53.0 s. Seed 286 went from 55.9 to 58.1 s. Any change of timing gives these seeds new traces, so a few seconds either way are chance.

**Tests.** Both seeds, `a_rescue_puts_no_block_before_the_older_ones_of_a_lane_that_has_a_seat`, and `a_backer_that_refused_a_finished_run_counts_it_once_it_is_asked_to_check`.

**Cost.** None measured. A block whose shard is far back in the turns is rescued only by lanes with no seat on it, so not at all where everyone has one.

**What is left.** Seed 614 has under a second to spare. Seeds 20000237 and 20000247 take 66 s, on heights of about 4 s beside other faults, as the README's known issues say.

# A test network that had one liar too many

Date: 2027-01-09 · Kind: decision · Crate: checker · Status: stands

**Found by** the check `checker`, on a host with several times more work than cores. It ended with "shard 0 slot 9:
accepted, though it is invalid". Of its 13 validators, 4 may be faulty.

| Height | Validators | Logged answer |
|---|---|---|
| 155 to 157 | 4, 7, 3, 2 | Made-up vouches |
| | 7 | Slashed and benched for another block, 3 s later |
| 174 | 6 | `invalid` |
| 184 | All | Crash and restart |
| 187 | 1 | A made-up vouch, though it had begun an honest run before the crash |
| 312, 330 | 0, 9 | `invalid` |
| 345 | | Accepted |

**Cause.** The harness, not the ledger. Each process chose a bad block's liars from the first ledger in which it saw the
block: the first four of the order who may vouch. After the restart 7 could not, so 1 chose itself. Five liars are more
than P7 allows. They were short of the margin of 6. That
leaves B4's tie, which they won because the other lanes were too starved to answer within its 12 s. The audit was right to
complain, and is unchanged.

**Fix.** A process that is about to back a block without a `group` appends its name to `backers.jsonl` in the run's folder,
and lies only if fewer than a gang came before it. The simulator always had that limit, since its validators share one
choice. No scenario, limit or seed changed.

| Option not taken | Why |
|---|---|
| Count the logged vouches into the gang | Misses a vouch that is signed and not yet logged |
| No lies about a block that was open at a restart | A weaker attack |
| Let the audit excuse such a block | The run would test nothing about it |

**Test.** `processes_that_choose_different_gangs_lie_no_more_than_one_gang` has the two gangs above. Without the limit,
validator 1 lies.

**Cost.** One line written and one read of the file for each liar and bad block, in test networks only. Machines share no
folder, so a run on several can still have too many liars. Its audit would then report a breach, and hide none.

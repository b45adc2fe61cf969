# The four failures of 0.6.0's last sweep

Date: 2027-01-10 · Kind: bug · Crate: faultsim · Status: stands

Four of 4,197 new seeds [failed before 0.6.0](last-runs-for-0.6.0.md). Any change to the node moves every seed, so such failures strike unrelated changes in CI.
All four replay on the released commit, with the same figures. Two were faults of checks, and are mended. Two are late verdicts, and stay open.

## 41100545: the check `log time` was wrong

All seven nodes were paused until 68,093 ms. Height 68 got its first vote at 68,095 ms, and height 69 at 71,870 ms. That step counts 3.825 s.
The check could not tell which of the two steps beside the outage's end holds the outage, so it held both to an outage's 3.5 s. But here the network was up for all of those 3.8 s.

| Step | Before | Now |
|---|---|---|
| Its parent was voted on before the outage's end, and it after | 3.5 s | 3.5 s |
| Its parent was voted on within 50 ms after the end, and the step before has counted the outage | 3.5 s | As any other step: about 1.4 s |
| The same, and the step before has not | 3.5 s | 3.5 s, or what passed between the two votes, with no catching up |
| Any other | What passed, and 0.9 s | The same |

The third row allows more, but only time in which the network was up. Had the vote come 49 ms later, the old check would have allowed 0.9 s more still. The second row allows less: one outage could be counted twice.
We did not take the simpler mend of letting every step count what passed after the outage. It would hide a leader that counts the first 2 s of recovery.

The rule is now a function of its own in `checks/log_time.rs`, with a test at each bound.

## 20401736: the check `reach` was wrong

A newcomer's requests for old verdicts were let through at 243.5 s, in a hold. It was killed for good at 256.2 s, before the hold's end. The check read a node only when that showed a new height, so it took the seat for one that had never held the history.

It now also reads a node at the moment that its last hole is filled, and checks every verdict and its proof then. The seed passes, so the newcomer did hold them all.
That reads more than before and excuses nothing. The planted bug "seats that change hands before their history" is still found, on seed 20000024.

## 41100053 and 41101879: late, on syncs of 1.6 and 1.9 s

| Seed | Wait | Where the time goes |
|---|---|---|
| 41100053 | 70.4 s | A growth from four seats to six comes 15 s after the heal. One seat is dead, two old ones and a newcomer have syncs of 1.6 s, and the other newcomer is quick. The era's first term is lost, which takes 14 s. Its first height is final 9 s later, the next verdicts 14 s after that, and a dispute takes 17 s more |
| 41101879 | 62.4 s | The operators give up a history, and all seven nodes start again on syncs of 1.94 s. The first verdict comes after 25 s. The slowest lane has 26 s of work, five blocks are disputed, and each height takes 4.4 s |

We had put the first down to a slow newcomer that the quorum needs, as in [seed 41000293](rows-that-stay-late.md), and the votes show otherwise. The quick newcomer had its snapshot within 0.2 s.
But two leaders proposed in the era's first view, 2.6 s apart, and the votes were split. The quick newcomer gave that term up after 3.7 s, and the first proposer a second later. The two slow nodes, whose timeouts had grown with their heights, waited 8 s more.
The slow newcomer, with its 12 syncs at the start, would only have been a spare vote. The second seed is the known issue of a heavy backlog after a restart.

Both lie outside the envelope, which allows heights of 2 s beside faults.
`is_past_envelope` does not see that, since it knows of reseatings and planned crashes, but not of growths or given-up histories. Teaching it those would make both seeds pass, and would only excuse more. So the check is unchanged.

What is left to try: a start with fewer syncs, which would help both, and ending a term at once when its votes can no longer reach a quorum. The first changes what a crash leaves in a new folder, and the second the ordering's timeouts. Neither was built.

## On other seeds

With both new checks, 100 seeds with an outage (from seed 1, in steps of 32) and 40 disasters from seed 20,500,000 pass, and all 15 planted bugs are found.

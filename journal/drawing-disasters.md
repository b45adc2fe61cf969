# Random plans could not lose a history, so testers had to

Date: 2027-01-08 · Kind: decision · Crate: faultsim · Status: stands

**The problem.** Release 0.4.0 listed eight ways to lose verdicts and seven halts. Testers (models that wrote none of the code) had found nearly all of them by hand, one at a time,
while 928 fault seeds passed. The fault simulation could not draw what they did:

| What the bugs needed | What the simulation had |
|---|---|
| A validator at an address that others have forgotten | Datagrams went to seats, so a move changed nothing |
| A leaver and its newcomer, both running | One machine for each seat. The leaver vanished at the handover |
| A history that is slow to fetch | About 50 verdicts, fetched in 70 ms |
| A validator left out of a recovery | The checks knew one history, so any declared loss was a `fork` |
| A torn signing record | Its writes were atomic |
| A genesis of today's version | Always version 3 |

Their tests lived in a fourth harness, with perfect links and no invariant checks.

## How a run is judged

The hard part is to excuse the one loss that no design prevents, and nothing else.

| Option | Result |
|---|---|
| Never draw the limit | What the older seeds do, by staggering snapshots 15 s apart. That kept out every bug whose trigger is "the limit, but a witness exists", which was five of the eight rows |
| Excuse a fork if no witness was heard, by the nodes' logs | A bug that makes a node deaf would excuse itself |
| End the run at the first excused fork | Tests nothing afterwards, though P5 demands that the quorum go on there |
| Decide from the plan, and then follow a second history (chosen) | `Plan::relapse` reads only the list of faults. Inside the limit the checks begin a new history where the quorum stands, and hold it to the minute. Those left out are held to the old one |

A witness must be heeded if it gets through within 25 s, and cannot be if it stays away for 45 s. Plans draw nothing in between. A written plan in between is not excused.

A history that operators give up takes the same path, so a declared loss needed no checks of its own but one: the new genesis file must refuse the lost proofs.

The older seeds keep their plans. Eight of them gave the same summaries before and after the change, and a test shows that none of 4,000 is excused.

## What the new seeds find on the old rules

Seeds 20,000,000 to 20,000,127, with 0.4.0's rejoining, and `trust` as the way to give up history. 48 of 128 failed.

| Failure | Seeds | Known as |
|---|---|---|
| `fork`, where a witness got through in time | 9 of 48 such plans | Late witnesses, locks under forgotten keys, a leaver that goes back |
| `fork` or `disappearance`, in plans that also give up history | 11 of 48 | The same, and the lost history's return |
| `reach` | 13 of 16 | The history leaves with the seats |
| `no progress` | 15, of which 13 tear a record | Both copies in one block; the halts after `trust` |

The 35 tests that came from the fourth harness were run on the old rules too. Those that had been known issues failed, and the others passed, but for two that tripped a check which that harness lacked.
Past the limit, a rival's certificates unlock a stray, and its tickets look forged. Those two checks are now off for a history that is contested under one id.

## Wrong guesses

- We first slowed a newcomer's fetching only once its archive had holes. It asks for the old verdicts in the very step in which it installs the snapshot, so 0 of 8 seeds found the bug. Dropping every such request found it in 13 of 16.
- We thought that a killed process leaves both blocks of the record at risk, since its mirror is not synced. The real file is synced as it is opened, so the simulated drive does likewise.
- Once leavers served their history, newcomers got it from them within 2 s, outside the link that the fault slows. The seeds went on passing, and tested nothing of the pace of seats. Only a planted bug showed that. Half of those plans now cut the leavers off too.
- A network that owes no verdicts was watched for 30 s, which became exactly the hold. A quorum that wrongly went on would have been rescued before it showed anything. A review found that, and the watch is now 60 s.
- The checks took the newest notarized batch for the history. After a hold that can be a rival, so a run in which every copy was lost seemed to have one.
- We took `trust` to be as good as a new id for any node that held the history. It is better in one case, which the next section has.

## What they found in the new rules

| Seeds | Mechanism |
|---|---|
| 234 | An era's last batch was proposed again every 45 ms throughout a hold. After a second power cut the records were 80 views ahead of every certificate |
| 225 | The wait at that batch counted 10 s against open disputes' windows |
| 179 | `genesis --continue` anchored on the last finalization that was synced, and so gave up a served verdict whose batch an intact disk held |
| The witness that is 25 s late | It took the holders' notarizations for a rival history, and called itself forked |
| 148, 213, 10,000,053 | With exactly four of six up, a dispute never got its band, which waited for `2f + 1` votes |
| 218, 234, 295 | Every short dispute in a small network waited 12 s for its band, which broke the minute after a hold or on slow heights |
| 20,000,051, 20,000,052 | A holder became ready on a late witness's old finalization, one height short of what had been served |
| 218, 228, 490, 505, 614 | A hold runs through 120 heights, so it nearly always reaches a scheduled change, where the log stands still. The work then came after the hold, and a dispute waited 28 s more for the dead |

All of these were mended in the product. No seed was dropped, and no limit was moved. The slowest of them now wait about 57 s, so the margin is thin.

One planted bug changed its symptom. Nodes that do not read their signing records used to vote twice. Now they meet their own votes in the hold and stop, so that bug is found as `no progress`.

## Seeds that nothing was tuned on

The goal was 3,000. The machine had time for 1,230.

| Commit | Seeds | Finished | Failed |
|---|---|---|---|
| `969da5d6` | From 20,001,000 | 770 | 2, of one cause, since mended |
| `556bd849` | From 20,002,000 | 460 | 1, still open |

**20,001,468 and 20,001,500.** A folder that had reached an era's last height by a snapshot had only the handover to prove it, and its journal had no finalization. So `genesis --continue` found an older anchor or none,
and a folder beyond the anchor was not refused. The first seed passed its give-up unnoticed, since the check ran only where there was an anchor. Both seeds are now tests.

**20,002,455** is a halt, and loses nothing. A newcomer's first start was a held one, and it then had a plain power cut. As it replayed its own files it called itself strayed, and `trust` did not end that.
We guess, and have not confirmed, that it takes its predecessor's signature on the handover for its own: its hold began with no vote covered. It has no test of its own yet.

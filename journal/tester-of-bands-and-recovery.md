# An outside test of bands and recovery

Date: 2027-01-08 · Kind: review · Crate: docs · Status: stands

A tester (a model that wrote none of the code) had 35 minutes to break protocol 5 and the new rules of recovery on real `lattice node` processes.
It tested 644b44c7, and ran each find's steps again after its fix. The last build was of 94c173f3.

There were five finds, all in recovery. Two lost verdicts, two halted the network, and one made a command refuse wrongly. Four are mended, and the fifth in part.
No honest validator was slashed, but the runs had few disputes, so they say little about the bands.

## Method

Networks of four or seven validators ran on one busy machine, each in a network namespace of its own. Clients sent blocks throughout, read every node's verdicts, and recorded every request and answer.
A snapshot was a copy of an ext4 image, so a node could not see that it had come back. Lies were plain or guarded reports, signed with a validator's key and sent to the API.

| Kind | Runs | What they did |
|---|---|---|
| Random faults under load | 4, of seven validators | Kills of one, over a third or all; pauses; cuts; wipes; rotations; changes of rules; one or two liars. A checker written for 0.3.0 judged the whole record |
| Snapshots of a quorum, or of half beside a laggard | 26 | The witness came 0 to 24 s late, for 2 s or for good, with or without its folder, moved or rotated, and in reach of one node or all. Nodes restarted or were paused in the hold |
| Continued histories | 17 | From a backup, a witness, a leaver, a fork and 0.4.0's folders; twice in a row; from two rival files; with a validator left out |
| Others | 6 | Restarts, wipes and a rotation in the hold; a power cut in a handover; commands on the wrong files; an upgrade from 0.4.0 with open blocks and lies; two validators stopped most of the time |

The counts include repeats after fixes, three runs that the tester's own scripts spoiled, and five whose script failed at its closing summary. The 49 records that were kept hold 487,000 requests and 17 disputes.

## Promises

| Promise | Check | Result |
|---|---|---|
| P1, P3, stakes | The random runs' disputes were judged again | Held |
| P2, T1 to T4, H1 to H5 | Every verdict that any node served was compared with all earlier answers | Held, but for find 3 |
| P4, receipts, no 404 after serving, resumed streams | The random runs' records | Held |
| P5 | From first sending, or from a quorum's return, to the verdict | Held. After a power cut it took 30 to 35 s, also with a node restarting every 6 s |
| P6, N5 | Each slash was compared with the lies that were sent | Held. None of 78 guarded reports was slashed, and all 19 plain reports in disputes were |
| P7 | Each decision was compared with its block's kind | Held |
| U1 to U4 | `init`, `trust` and `reset` on a running node, a used record and another's folder | All ten were refused. `trust` on two moved nodes ended the wait |
| A1 to A4 | Kept verdicts were compared and verified with the new file. A proof that was given up was refused | Finds 1, 2, 4 and 5 |
| Leavers, G8 | Four seats were given away at once. A leaver's advice was watched while the seated lost their folders | Held, and the advice was taken back |
| Upgrade from 0.4.0 | A bare quorum, killed again in its hold, with a folder lost | Held, and 0.4.0's `verify` accepted all 170 verdicts |

The old checker also asks that a node be ready within 30 s. It flagged the six restarts of all that took 30.3 to 30.9 s, which is the hold as documented.
In the first random run the tester's script deleted one node's genesis file, so that node stayed down and was flagged too. The same seed was run again with the script mended.

## Finds

| | Steps | What happened | Mended by | Run again |
|---|---|---|---|---|
| 1 | Continue from a backup. Then continue from a better folder, with the first genesis file | Nodes asked for `reset`, which refused their records as another network's. Three of four could not start | c55659cb | Right |
| 2 | Three snapshots fork with no witness. Continue from the witness, which is further on | The three passed `init`, since their views lay below the anchor. They went on with their own branch under the new id, with `/health` 200. The "kept" verdicts were gone, and the new file proved two verdicts for one sequence number | 42f0054c | Right |
| 3 | Snapshots come back. The witness is up in the hold, at an address that the others do not know, in the same era | It was never heard, and verdicts were replaced, in four runs of four. In two of them it stayed up, once for 20 s of the hold. At its old address 2 s were enough | 622ed8fa, 9fdfc53d | Right in four of four |
| 4 | Continue from a leaver's folder, and ask that leaver | The folder lacked the era's last height, so the command refused, in one run of two | a87faeb2 | Right in three of three |
| 5 | As 2, after its fix, but each side has ended the era with its own rotation | The three kept the rival handover, shared no link key with the witness, and waited. Moving their folders aside did not help. After `reset`, `init` refused and the wait went on | 230d663f | In part; see below |

After find 5's fix the three refuse to start, and moving their folders aside gets verdicts within 2 s. But `init` still succeeds on them, and the refusal advises `reset`.
Before the fix, a `reset` after `init` left the network waiting. That step was not repeated.

Finds 1, 2 and 5 all need a second thing to go wrong during a repair.

Two things remain, by their author's account, and were not run. A rival's proofs from views below the anchor still verify. Rival handovers that stop short of the anchor's era still make their nodes wait.

One more run showed a replaced verdict, which is not counted as a find. Two nodes had served it 0.2 s before all were killed, and the network was continued with `--accept-loss` from a folder that lacked it.
The tester did not establish whether that folder's node had voted for it.

## The scripts of earlier finds

Each got only an `init` for each validator, except the one for addresses, which needed nothing.

| Script | Outcome on 644b44c7 |
|---|---|
| A withdrawn motion comes into force; one change of rules undoes another | Right, in one run each. Both are races |
| A proxy with a lagging node; a stream over a missing verdict; waiting for a dropped motion | Right |
| Addresses that can never work | Right |
| The history leaves with the seats | Its set-up fails, since it waits for four handovers under a link limit, which G8 forbids |
| The same, with the limit lifted after 120 s | Right. One seat changed under the limit, and all four 96 s after it. Every newcomer then served the old verdicts |

That variant is a fair replacement for the promise, since its workload and its last assertion are the same, and the old set-up is what G8 rules out.
It is weaker in two ways. It prints how many seats changed under the limit, but does not assert it. And with paced seats it never needs a leaver to serve.
A separate run covered the latter: four seated nodes with empty folders got the old verdicts from a leaver.

## Not checked

- More than seven validators, so no margin, skip list or sampling bound. Nor more than one machine, slow lines or slow disks.
- False readings, lying leaders and false votes, which the API cannot send. Nor unequal processors, nor disputes on a bare quorum beyond what the random faults drew.
- Upgrades from 0.1.0 to 0.3.0, `--adopt` on a folder that names no owner, and power cuts that drop unsynced writes.
- Continuing from a folder that has yet to fetch old verdicts. Two tries failed to set that up.
- The whole set on the last commit. Only the finds' own steps and one random run were repeated after the fixes.

# Files of 0.5.0 or earlier are not believed alone

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

**The problem.** A quorum on snapshots could replace a verdict beside a running witness, if that ran 0.4.0 or earlier, or ran 0.5.0 and had only marks
or a later genesis file. Those programs cannot say what they know in any letter. [Earlier](marks-of-the-last-release.md) we weighed speaking the old link, and
waiting while any seat answers as the old release, and built neither.

**The change.** Such a witness knows only of history that those releases made, so the snapshots are of those releases too. Their records get the claim
that 0.1.0 and 0.2.0 already had: they count once all validators have answered on the link, and so run this release, or after `lattice trust`.

| How to tell such a record | Outcome |
|---|---|
| The newest protocol in the journal | The folder may be lost. And a node that restarts before its first batch would need `trust` again |
| The folder's mark of its release | It goes with the folder too |
| The record ends after its claim, as every one did before 0.6.0 | Taken. It is in the very file that is judged, and the first save keeps the doubt as a claim |

**What it nearly undid.** Two rules put a record in doubt only if it was the node's own: T8 for a lost folder, and H8. `trust` also skipped its look at the journal for
every inherited record. All three now cover these records. Without the first, `an_upgrade_beside_a_backup_goes_on_once…` fails. No test needs the second,
since a node that has joined owns its record, and H8 then acts in the hold.

**On real processes.** Four nodes of 0.5.0 were killed, and three started again on their own files (one run of each).

| Program | After 45 s | Then |
|---|---|---|
| 0.6.0 | Ready | |
| 0.7.0 | Waits, and says why | Ready 32 s after the fourth starts, or 34 s after `trust` on two |

**Cost.** A large network that comes from 0.5.0 always has a validator down, so over a third of its operators must run `trust`, once.

## The two waits after a hold of 0.5.0

In both, `2q − n` nodes have gone back or lost their folders, so P2 comes before progress. We did not mend them, and made each a refusal that names its remedy in the log.

- A node without its folder, beside a backup, cannot tell whether it voted for a rival in that hold. `trust` on it ends the wait.
- Laggards that 0.5.0 locked on a rival count as rolled back, so `trust` refuses them. The network is continued from a witness.

Refusing at the start every folder that 0.5.0 left in a hold would have been simpler. But it would stop a plain upgrade after a power cut, and a lost folder shows no hold.

## What no design can do

The same story one release later stays: snapshots of 0.6.0 start 0.7.0, and the only witness still runs 0.6.0 and has nothing but marks.

| | Truth A | Truth B |
|---|---|---|
| The three | Stopped, and were upgraded | Ran on, left marks, went back to that stop, and were upgraded |
| The fourth | Lags, and its operator is late | The same, with newer marks in its journal |

The three have the same files in both. 0.6.0's courier never reads a mark, so the fourth's letters are the same too, and only letters cross releases.
In A an upgrade must go on with a quorum, so it does in B (`known_issue_marks_stop_them_though…`). Treating 0.6.0's files as inherited would close B,
and make every upgrade of a large network wait for 301 operators' `trust`, whose word would be just as blind.

Later releases change at a handover. A witness that is still before it has no mark from after it, and one that is past it shows the handover.

# A restart on an early release halts its upgrade (open)

Date: 2027-01-08 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** One of four was down, and the rest upgraded from 0.2.0 or 0.1.0 in turn, on their own files. While the log paused, one was restarted on the old release. All three then ran 0.4.0, and waited for the fourth or for `trust`.

**Cause.** A folder of those releases [counts as the original](backups-without-lock.md) only if its journal was written over 0.5 s after its other files. Their start writes the journal and the index within 5 ms, and without a quorum nothing follows.

**The attempt.** A restart leaves the other journal and `verdicts` alone, where a restore writes them. So leaving out the index's time would tell the two apart. But an operator who restores a node also starts it, and the old release then writes the same files as on an original:

| Last written | Original, restarted | Restored in place, then started |
|---|---|---|
| The journal in use, the index; for 0.2.0 the record and `last-final` | At the start | At the start |
| The other journal, `verdicts`, `tree` | Earlier, at the last 64th height | Earlier, at the restore |
| `lock`, and all births | When the folder was made | The same |

We restored three of four in place, started each alone on the old release for 2 s, and upgraded them. With the index's time set back, which is what that fix would see, they denied a final verdict and signed a rival, from either release. As it is, they answered 503.

| Other evidence | Why it fails |
|---|---|
| The contents | They are the node's own at the backup, byte for byte |
| Whether the other journal is older than the newest batch | Batches bear log time, which stands still in outages and has no date |
| Whether the resting files have an original's times | That sees `tar` and `cp -a`, but no write in place |
| The peers | The one that knows better is the one that is down |

So any rule that lets this upgrade go on also lets that restore replace a verdict. A verdict ranks above the wait, and the rule stays.
The docs had put such doubt at one or two stops in a hundred. They and the changelog now name the restart, and how to avoid it.

**Test.** `known_issue_an_original_that_its_release_restarted_in_a_pause_goes_on`, which is expected to fail.

# The lock of a history that was given up without a jump halts a restart

Date: 2027-01-08 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on `aed5faa`. It came with [the lock as proof](dormant-witness.md). It is mended only in part.

**How it showed.** On 0.3.0, three of four validators were restored and trusted. The lost history had ended an era, and the fourth, which had lost its folder and was never reset, kept waiting for handovers.
The three ran on. After the upgrade they waited for history, and `trust --help` told them to restore their backups again, which would have lost every verdict since.
Snapshots that replace verdicts unseen leave the same state on 0.4.0.

**Cause.** A lost history is known by the jump over it, and there was none.

**Why no rule can tell.** The three have their own records in one era, and a lock shows their votes in the next. Either that era ended after their newest batch and their disks went back, or it ended before and they gave that up.
The lock has a view and a digest, but no height, and nothing of where the era ended. 0.3.0's `trust` saved the record as any vote does, and so left no trace. The files are alike in both cases, and in the first, going on replaces verdicts.

| Option | Why not, or why |
|---|---|
| Undo the proof | It brings back replaced verdicts, which is worse than a wait that an operator can end without loss |
| Ignore every lock of an earlier release | The same, for those who restore and upgrade in one step |
| Let `trust` override a lock | `trust` beside a running witness would replace its verdicts again |
| Forget the proof when its sender stops | That is [another bug](forgotten-proof.md) |
| **Ignore a lock of an earlier protocol than the newest batch** | Built. No history goes back to an earlier protocol. So once an upgraded network has one batch, no lock of 0.3.0 holds up a restart |

The others were weighed, and not built.

**What is left.** The upgrade itself waits if that validator runs, and so does a restart after unseen snapshots. The changelog says to reset it first. Afterwards it takes the reset, and `trust` on over a third, and nothing is lost.
The help and the manual no longer tell nodes that have made verdicts to restore their backups.

**Tests.** `a_lock_of_an_earlier_protocol_than_the_newest_batch_proves_nothing` failed without the fix. `a_reset_of_its_owner_and_trust_end_that_wait_and_lose_nothing` shows the way out,
and `known_issue_a_lock_that_no_jump_has_passed_holds_up_no_restart` the rest.

# Two restarts in the wait for the elected handed the network to a set that could not start

Date: 2027-01-10 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes, in 7 of 9 runs. With one restart it showed in none of 3.

**How it showed.** An election's last batch waited for the newcomers, and the sitting validators were restarted twice. When the newcomers came, the era ended with none of them welcomed. The new set said "intact: 0 of 2", and gave no verdict until the network was continued.

**Cause.** A validator welcomes a newcomer in that wait only if it has cast no finalize vote for the last batch. A node that joins takes the newest notarization as its lock, and the signing record did not say that this was no vote. So after the second start every validator had to assume that it had voted. [The fix before this one](newcomers-on-empty-folders.md) knew of that gap. Its wrong guess was that a wait would seldom see two restarts, but a log that stands invites them.

**Fix.** The record has one more byte, after all that 0.7.0 reads. It says that the lock is borrowed: the validator has cast no finalize vote for its batch. No rule of voting or locking reads it. It only lets a later run give the welcome that the first run could have given.

- Each save works it out from the same test as a welcome, so it is never set by a node in doubt.
- The save that precedes a finalize vote clears it.
- A spare's lock does not count as borrowed. The spare may still vote in that very view, and no certificate would show that a disk had gone back to between the two saves.
- A record without the byte counts as a vote, as before. 0.7.0 ignores the byte and drops it at its next save.

**Options.** We built only this one, and ruled these out by reasoning.

| Option | Why not |
|---|---|
| Do not raise the lock on joining | It protects a node whose disk was rolled back unseen, and so the verdicts |
| Tell a vote by `voted` being past the lock's view | Joining raises that too |
| Never end the era without welcomes | The log would stand for good whenever too few can welcome, even if those who stay could carry the new set |
| Take the locks of 0.7.0 as borrowed | One may be a vote. A wiped newcomer that has voted in the next era could then be told that it has not |

**What remains.** If the validators restarted in the wait under 0.7.0, and then change to 0.8.0 in the same wait, their records cannot say that their locks are borrowed. The fault then shows as before. `known_issue_k126_the_elected_start_though_0_7_0_has_restarted_in_the_wait_for_them` shows that.

**Cost.** One byte in the signing record, and no further sync.

**Tests.** `founders_that_restart_twice_in_the_wait_still_welcome_the_elected` fails without the fix. A first version, with four wiped newcomers and three restarts, passed without it too, and we did not find out why. `the_wait_for_the_elected_ends_though_no_founder_can_welcome_them` relied on the fault, so it now writes its records as 0.7.0 does.

| The tester's script on real processes, once a row | The first verdict after the handover |
|---|---|
| Two restarts, and three of the four elected start | 5 s |
| The same again | 4 s |
| Two restarts, and all four start on empty folders | 2 s |
| A restart under 0.7.0, and then the change to 0.8.0 | None in 75 s |

# A running node kept the lock of a history that was given up

Date: 2027-01-08 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), in 2 of 2 runs. [Letting a laggard pass a lock on](laggard-dropped-the-lock.md) brought it in. **It is open.**

**How it showed.** Unseen snapshots had given up an era, and a validator ran with its record of that. Two others stopped for 8 s. That validator was then reset, yet the two waited for history when they returned, also after `trust`.

**Cause.** The node that kept running took the lock once its log stood still, and showed it to both.

| Option | Why not |
|---|---|
| Forget a lock once its owner stops showing it (not built) | The lock is true proof of a later era. A witness that dies a second too soon would let a verdict be replaced |
| Undo that fix | It replaced a verdict, which is worse than a wait |

**The way out** is to stop all nodes at once as they are trusted, since the lock is only in their memory. `trust_ends_that_wait_too_if_all_are_stopped_at_once` shows that nothing is lost.

**Test.** `known_issue_a_lock_that_no_jump_has_passed_holds_up_no_one_once_its_owner_is_gone`.

# Change commands that can be repeated

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester and a reviewer (models that wrote none of the code). `approve`, `send` and `propose` exited 2 both when the motion was in force and when it had been dropped.
`approve A B` skipped B once A was in force, and `pending --wait` missed a motion that was dropped before it began.

**Cause.** The commands knew only the list of pending motions. The ledger forgets a motion when it leaves that list, and a handover holds changes but no ids.

| Option | Judgement |
|---|---|
| The ledger keeps recent ids | Hashed state with a limit, and nothing from earlier protocols |
| The node remembers them | Lost at a restart, and a follower would have to take its word |
| The command works the id out from the handovers | Chosen. An id is the hash of an author, a serial and a run of changes, so it tries those, the newest first. It is proved, and needs no new format |

That takes one request for each seat, and only for a motion that is not pending. It gives up after five million hashes, with exit 2 as before. By arithmetic that is about 100 changes back once 3,000 motions have been made; it was run only among four.
A mistyped id cannot be told from a dropped one, so it now gives 1.

- `propose` that is refused because its changes have passed exits 0.
- `propose --withdraw` with nothing open sends its last serial's withdrawal again. The ledger knows a seat's last motion, so a repeat exits 0 and a late one 1.
- `pending ID --wait` follows one motion. Without an id it cannot know which drop its caller cares about.
- Nothing tells a second deposit from a repeat after a lost answer. Scripts may make the same deposit twice on purpose, so `propose` does it and says so.

**Test.** `a_repeated_command_exits_by_what_has_become_of_its_motion`, in `tests/cli/changes.rs`.
The tester's case failed before the fix. All its steps pass with it, except a repeated `move`, which this change does not touch.

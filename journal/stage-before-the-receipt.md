# A command showed a motion as it was before what it had sent

Date: 2027-01-08 · Kind: bug · Crate: cli · Status: stands

**Found by** a model, by reading, while it mended [a like mistake](second-answer.md).

**How it showed.** Against a scripted proxy whose next node lags, `approve` had its approval confirmed and then printed "1 of 3 approvals" in place of 2. `send` shares that code.
`propose`, `move` and `rotate` would print no stage, and `propose` would not renew the `.pub` file after a move of its own seat.

**Cause.** Each list of motions is held to the height of the one before, so stages never go back within a command. But a receipt has no height, so the list after it could be older than it.

**Fix.** If that list does not show the confirmed motion or approval, the command asks for a current status, and reads the list again from that height.

| Option that lost | Why |
|---|---|
| Always asking | Every command would wait for one more answer of a quorum |
| Waiting until the list shows it | It never does if the motion was replaced meanwhile, or the approval was not needed |

**Test.** `no_command_shows_a_motion_as_it_was_before_what_it_has_sent`.

**Cost.** None if the list shows it. Otherwise one answer of a quorum.

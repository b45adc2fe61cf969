# `/health` said 200 while verdicts were gone

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** two testers (models that wrote none of the code).

**How it showed.** With `verdicts` cut short by an unfinished copy, `/health` was 200 after 0.3 s while 424 to 557 of 773 verdicts were gone. With one bit
flipped in the index of a node that was still catching up, it was 200 for 47 s while 8,510 were missing. The manual says to wipe the next node on that signal.

**The cause.** Health looked at holes and ignored damage, on purpose: a damaged node still votes. But a lost index turns holes into damage, and a cut file
is a lack like any other.

Counting damage was not enough. The node knew of damage only in memory, and saw a cut file only by its last verdict. After one flush and a restart the file
ended soundly, and the node named no damage while it lacked 111 of the test's verdicts. The scrub reads a few dozen verdicts a second, from a random start.

| Option | Against |
|---|---|
| 503 while damage is known | Forgotten at a restart, and past 1,024 damaged verdicts |
| Read the whole history after any damage | By the limits of a step, about a minute for each day of history, for one flipped bit |
| **Keep in the checkpoint the run of verdicts that damage may have reached, and read just those** | One more field, and a commit when the run grows |

The run is the damage with 4,096 verdicts on either side. It is everything if a file was cut short, the index was lost, or there is too much damage to list.
`damage` in the status stays set until the run has been read, and `/health` is 503 while it is set. The node votes throughout.

**Tests.** `a_damaged_node_votes_and_is_not_healthy` in `crates/api` replaces a test that asserted the old answer. In `crates/store/tests/store/repairs.rs`,
an archive that names no damage must serve every verdict, after a kill at any operation.

**Cost.** A load balancer that follows `/health` takes a damaged node out until it is whole: about a second after the repair of a bit, and about a minute for each
day of history after a lost or cut file. Both are worked out from the step of 1,024 verdicts or 1 MiB a tick, not measured. The checkpoint gains two numbers, which
older folders read as zeros.

This is also the only guard against wiping nodes in turn faster than they fetch old verdicts. Nothing can stop an operator who ignores it from deleting the last copy.

# `pending --wait` timed out on a leaver's node

**Found by** a tester (a model that wrote none of the code).

**How it showed.** The command waited for a motion that gave its own node's seat away. The change came into force, and the command ran on until its timeout.

**Cause.** A node without a seat answers 503 for the list of motions, since it cannot know what is missing. The command repeated that request, and never
asked for the handover, which such a node does serve.

**Fix.** While a reading is overdue, the command looks at the status. If the node lacks its seat in a later era, the command checks the handovers up to there,
and strikes the motions that they make from its last list. Serving the leaver's last list would have given other clients an old state as the present one.

**Test.** `a_leaver_s_own_node_tells_a_waiting_command_that_the_seat_is_gone` got exit code 3 without the fix.

**What is left.** A leaver cannot know the fate of later motions. A command that waits for one, or begins after the seat has gone, exits 3 at its timeout, with the node's warning.

## A command that begins after the seat has gone

It waited five minutes for a list that the node never serves. Now five statuses in a row that name a departure end it, with exit code 3 and the advice to ask another node. One would not do, since a proxy may have other nodes.

Exit code 0 would be a guess: other motions may have been approved since.

**Test.** `a_command_that_begins_after_the_seat_has_gone…` failed without the fix.

# `pending --wait` timed out on a leaver's node

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** The command waited for a motion that gave its own node's seat away. The change came into force, and the command ran on until its timeout.

**Cause.** A node without a seat answers 503 for the list of motions, since it cannot know what is missing. The command repeated that request, and never
asked for the handover, which such a node does serve.

**Fix.** While a reading is overdue, the command looks at the status. If the node lacks its seat in a later era, the command checks the handovers up to there,
and strikes the motions that they make from its last list. Serving the leaver's last list would have given other clients an old state as the present one.

**Test.** `a_leaver_s_own_node_tells_a_waiting_command_that_the_seat_is_gone` got exit code 3 without the fix.

**What is left.** A leaver cannot know the fate of later motions. A command that waits for one, or begins after the seat has gone, exits 3 at its timeout, with the node's warning.

## The status takes the sound node's turn (open)

**Found by** a tester (a model that wrote none of the code). Behind nginx with one of two validators paused, the command ended after 65 or 95 s, for a change that was in force after 23 s.

**Cause.** An overdue request is sent again after 3 s, so that a proxy gives it to its next node. But the status was read every 2 s, and took that turn. Both copies went to the paused node.

**A fix that was undone** (`f2cc2a0c`). Reading the status only after 15 s brought that down to 31 to 35 s. But another tester showed two worse things. With three backends, of which two hang, a request and its copy
time out just as the status is due, so it took the sound node's turn for good. And a leaver that was stopped as soon as it said that this was safe was never noticed.

**Left to try.** Read the status only after a 503, and never beside a request that is under way. The test is `known_issue_nor_does_it_if_every_other_request_hangs`.

## A command that begins after the seat has gone (open)

It waits for its whole timeout, five minutes by default, and then advises another node. Exit code 0 would be a guess: other motions may have been approved since.

We let five statuses in a row that name a departure end it (`da4ed4bc`), and undid that, since the same tester broke it twice. nginx avoids a backend for 10 s after a restart, so all five
came from a leaver and ended a command that would have worked. And those reads took the sound node's turns too, so beside a paused node every change command took 60 to 106 s, and not 21 s.
The test is `known_issue_a_command_that_begins_after…`.

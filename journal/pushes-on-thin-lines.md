# Pushed moves kept a network on thin lines standing still

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), in the [fix for missed moves](missed-moves.md). Four validators on uplinks of 48 to 80 kbit/s had all moved, and all knew it. After a cut of 15 s healed, they made at most one height in 93 s, in four runs of four. Before that fix they took 1 to 11 s.

**Cause.** While its log stood still, a mover pushed ten datagrams a second to any peer. That is 85 kbit/s, so the pushes crowded out the votes that would have stopped them.

**Fix.** It pushes to no peer whose datagrams have opened in the last 10 s. Link keys differ with each era, so such a peer had every handover that the mover has.
It may have gone back to a snapshot since, and so this [reopened a lost verdict](restored-before-a-move.md). The window is now 4 s, and restored nodes outwait it.

A back-off was not built. A mover that is the last witness must reach restored nodes within their 3 s of listening, however long the log has stood still.

The same tester saw three warnings a second, without end, where a mover pushed a history that the others had given up by `trust`. A node now reports such a handover once a minute.

**Tests.** `a_move_is_not_pushed_to_a_node_that_is_heard_in_the_same_era` and `a_pushed_handover_of_a_lost_history_is_reported_once_a_minute`. Both failed before.

**What is left.** A mover still pushes at that rate to validators that are down, while the log stands still. A line of under 85 kbit/s is far below the 0.5 Mbit/s that the link assumes.

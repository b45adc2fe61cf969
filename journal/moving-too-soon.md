# A node that moved when `move` returned halted a bare quorum

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), in 0.5.0, by following the command's help with one of four
nodes down. No verdict came for 120 s.

**Cause.** The command returned once the motion had its height. Peers use the new address only after that handover,
which needed the mover's vote.

**Fix.** It returns once the move is in force, as `rotate` does. A second run finds the address in force, and exits 0.

**Test.** `a_node_of_a_bare_quorum_can_move_as_soon_as_the_command_returns`. **Cost.** The command takes up to a minute.

That left `propose --address`, and any operator who did not wait. So peers now also knock at an address whose motion has passed, once its node is silent.
They keep it until the era ends: the ledger drops the motion one height before the handover is final, just when the mover's vote is needed.
Answering at the source of any authentic datagram would need no motion, but would let whoever replays one redirect a link.
`a_bare_quorum_finds_a_node_that_has_moved_before_its_move_is_in_force` moves it at three moments, alone and in a power cut.

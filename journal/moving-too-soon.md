# A node that moved when `move` returned halted a bare quorum

**Found by** a tester (a model that wrote none of the code), in 0.5.0, by following the command's help with one of four
nodes down. No verdict came for 120 s.

**Cause.** The command returned once the motion had its height. Peers use the new address only after that handover,
which needed the mover's vote.

**Fix.** It returns once the move is in force, as `rotate` does. A second run finds the address in force, and exits 0.
Peers still try no address that is only pending, so a move by `propose --address` needs `pending --wait`.

**Test.** `a_node_of_a_bare_quorum_can_move_as_soon_as_the_command_returns`. **Cost.** The command takes up to a minute.

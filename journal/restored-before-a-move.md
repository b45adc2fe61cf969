# Nodes that went back to before a move stopped listening too soon

Date: 2027-01-07 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on `1ab411e`. It was found again on real nodes on `2a7074d`.

**How it showed.** One of four validators moved, and a block got its verdict. The other three were killed, and came straight back from snapshots taken before the move.
They answered 404 for that verdict and signed another, while the mover served the first. The same happened if they were wiped and trusted within 10 s.
Without any move, a witness that was one era ahead and 1.2 s away was also too late.

**Cause.** Safety rested on a race. Restored nodes listened for 3 s, whatever they heard. A mover cannot hear them, so it has to guess when to push its handovers,
and [since the fix for thin lines](pushes-on-thin-lines.md) it waited 10 s after it had last heard a peer. Meanwhile they got its datagrams, could not open them, and went on.
They also kept counting their 3 s while true handovers were coming in.

| Option | Why not, or why |
|---|---|
| A window of 2 s | Built earlier, and the scripts passed. But it is the same race: a restart takes milliseconds, and the mover pushes in earnest only after 3 s of standstill |
| The mover takes a datagram that does not open as its cue | It gets none. They go to its old address |
| Restored nodes call an address that the mover claims | It would work from any era. But a stranger could then aim nodes at any host |
| The mover shows each node a mark of its own | A node that has changed keys since the snapshot cannot check it, and a trusted one has no record to compare |
| Listen for as long as signs come | A stranger could halt the network at its next restart |
| **Listen while signs come, for at most 20 s, and anew after each proof** | Chosen. The side that can do the harm is the one that has the evidence |

The rule is in the manual. A sign lasts 3 s, so a stray or damaged datagram costs little. Among 900 a lone witness reaches only a few nodes in 3 s,
so those answer `Wary`, and their askers wait too. Only a node's own sign is passed on, or two nodes would hold each other up. The mover's window is now 4 s, and only decides how much of the 20 s is left.

**Tests.** `nodes_that_go_back_to_before_a_move_hear_the_mover_however_soon_they_start` and `restored_nodes_wait_for_the_answer_of_one_that_is_heard_to_be_ahead`, in `crates/node`, failed without the fix.
`overlay/tests/listening.rs` has the bounds. On real nodes the three cases above now keep the verdict. The missed moves still end in a verdict after 3 s, and lines of 48 and 64 kbit/s still recover from a cut.

**Cost.** A stranger or a liar can add 17 s to a restart of two-thirds, if some validator is silent. Answers have one more standing.

**What is left.** A mover has 16 s, or 160 datagrams, for the one handover that ends the restored nodes' era, and it does not know which that is.

| Limit | Attempt | Test, expected to fail |
|---|---|---|
| A long history | With the largest handovers it arrives from 60 eras ahead, and not always from 100. Validators that are down take their share of the datagrams. More of them would choke thin lines again | `known_issue_a_mover_reaches_a_listening_node_from_any_era` |
| A flood of forged handovers | A listening node now checks 256 a second, not eight. It outlasts 200 a second, and not 3,000. Each costs a pairing, and no cheaper check survives a change of keys | `known_issue_a_mover_reaches_a_listening_node_through_any_flood` |
| Every seat answers, since a leaver has gone back too, and only its newcomer knows better | None. The nodes go on before any sign can come. Listening then too would slow every first start and whole restart, and let a stranger do so with no one silent | `known_issue_all_that_go_back_to_before_a_handover_hear_its_newcomer` |

A witness of which nothing arrives for 3 s is cut off, which nothing tells from a power cut.

# A node that missed a move could not learn it from the one that moved

Date: 2027-01-07 · Kind: bug · Crate: link · Status: stands

**Found by** a tester (a model that wrote none of the code), on `86d7852`.

**How it showed.** One of four validators was off while two ran `lattice move`. Later it started and the fourth stopped. A quorum was up with all its files, and nothing became final.
Worse, if one had moved and the other three went back to snapshots, or lost their disks and ran `trust`, they decided a slot again while the first served its verdict.

**Cause.** Handovers needed a token, which the node behind sent only to the addresses that it knew. It heard the mover, and answered to the old address. So the mover knew neither its token nor its era.

| Option | Why not, or why |
|---|---|
| Answer to the datagram's source | It can be forged, which makes every node a reflector |
| The mover signs its new address | One datagram, however long the history. But it fails once the mover has also changed keys, or is a seat's new operator |
| Send only the handover with the move | It cannot be checked once a signer has changed keys in between |
| Refuse `trust` while a later era is heard of | Anyone can claim one, and the halt would stay |
| **The mover sends, unasked, the handovers up to its move** | Chosen. They prove themselves, and no address is taken on anyone's word |

Only the last was built. [one-way-handovers.md](one-way-handovers.md) turned pushing down for three reasons, which are now paid for:

- The dead get it for ever: only from movers, and at most ten datagrams a second from all together while the log moves.
- The sender cannot know the era: passes over the last 2, 16, 128 and so on handovers take turns. Of 40 handovers that fill over 40 datagrams, a node that lacks one needs under 2 s, ten under 12 s, and all under 30 s.
- Forgeries cost a pairing: eight a second. They must not count against the seat that they name, or a stranger could have an honest peer ignored.

**Tests.** In `crates/node`: `a_node_that_missed_moves_and_rotations_learns_them_from_those_that_moved` (both sides moved, twice in a row, with three rotations between),
`a_node_that_knows_no_address_in_use_catches_up_though_the_log_goes_on_without_it` and `trust_replaces_no_verdict_that_a_running_node_has_at_an_address_that_the_others_forgot`. All three failed before the fix.
`forged_pushes_get_few_checks_and_count_against_no_validator` guards the limit. The tester's four cases and their controls passed on real nodes with this fix.
The [next one](pushes-on-thin-lines.md) reopened those with snapshots and with `trust`, until [restored nodes listened longer](restored-before-a-move.md).

**Cost.** None for a validator that has never moved, but for reading its handovers once after a start. Otherwise up to 12 kB a second for each address of a peer while the log stands still. The format of letters is unchanged.

**What is left.** The time grows with the history, at about 30 small handovers a second shared among the passes, and faster under loss. A flood of forgeries crowds out true pushes while it lasts.
Either can make a mover too late for nodes that come back from snapshots, which is [a known issue](restored-before-a-move.md).

A new operator that has yet to arrive still needs one address that works. That breaks no promise: until it arrives the seat's old operator stays in the quorum, and the manual says how to give it an address.

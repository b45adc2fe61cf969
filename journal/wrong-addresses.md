# A wrong address must not stop the log

Date: 2027-01-06 · Kind: bug · Crate: link · Status: stands

Two of four operators ran `lattice move` with a wrong port. Every node then sent to the wrong ports, no quorum formed, and moving back
needed the log. Restarting with the true addresses in the genesis file did not help, since handovers override it. Giving a live seat
to a newcomer that nobody could reach cost the quorum a member in the same way.

## Moves

| Option | Result |
|---|---|
| `move` tests the address before it signs | Not built. The node is not there yet, and the operator's own machine is the worst place to test from |
| The ledger holds a move until the node is heard there | Not built. The node must leave the old address to be heard, and with exactly a quorum up the log then cannot record that. Scripts that move and then wait would hang |
| Trust the source address of an authentic datagram | Not built. Behind address translation it never matches, so all traffic would go to both addresses for ever |
| Try the addresses in turn while a peer is silent | Not built. A late echo credits the wrong address, and each wrong guess costs 3 s |
| **The link knocks at each address, and uses one that answers** | Chosen. It needs no agreement, and nothing new on disk |

An answer goes to all of the knocker's addresses. Otherwise two restarted nodes that are both wrong about each other never meet.
Calls for handovers do too, since a node that has moved and missed the handover cannot open a knock.

## Seats

Keys are a matter of agreement, so here the ledger must wait. An approved motion stays open until each newcomer's signed arrival is
logged. A node signs that only for a welcome that reached it at the motion's address. Arrivals count only after the approvals, since
a motion can be open for a month.

- Holding back the last approval instead would have made `approve` hang in scripts that start the newcomer afterwards.
- Word from `f + 1` validators would also stop a newcomer that lies about being in reach. But it can as well go silent a second later.
- New keys by a quorum do not wait, because that is how a stolen key is revoked.
- A newcomer with the holder's own address can answer only once the holder has stopped. If that leaves no quorum, the holder must
  start again until the handover.

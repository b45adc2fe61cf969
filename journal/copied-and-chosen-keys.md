# Copied keys, and keys chosen before an upgrade

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

Two faults had only been argued, in [seats](seats.md) and [ground keys](ground-keys.md). Their tests are in `crates/ledger/tests/ledger/new_keys.rs`. A full fix of each needs a new protocol.
Protocol 4 has since mended the second, by the upgrade that ends the era. For the first, see [copied keys](copied-keys.md).

## A leader spoils a rotation

A leader that is offered a rotation logs a motion of its own with the same keys first. The ledger then refuses the owner's, whose keys are "in another motion already".
It is easier than was argued: the proof of possession names no seat, so the whole identity can be copied, and the committee's check passes it.

| Option | Why not, or not yet |
|---|---|
| Voters refuse a batch with a copy | Only the node that was given the rotation knows which came first |
| `rotate` makes new keys and tries again | The owner gets through in the end, but a thief who races it gains every spoiled try |
| The ledger lets a rotation win over an open motion | A liar could veto a newcomer by rotating to a copy of its keys |
| **Each key proves possession, for one seat of one network** | It changes the motion's format, and what the ledger takes |

The link key cannot sign. It needs no proof if it is left out of the test for shared keys: a copier lacks its secret, and so only cuts itself off. That has to be checked against the rule that no key serves twice.

## An upgrade keeps the public seed

Under protocol 2 all tickets depended on the network's id, so a liar could rotate to a key that wins chosen terms. The upgrade leaves the ledger's `ticket_seed` empty, and nodes use the id until the next handover.

A node could take the ledger's beacon at the upgrade as the seed. But that beacon moves on with every term, so a node that starts from a later snapshot cannot know it, and nodes with different seeds shun each other for forged tickets.
The seed has to be in the hashed state, and has to change at a view on which all agree. A handover does both, so the cure is an upgrade that ends the era. Until then any change, such as one rotation, draws a new seed.

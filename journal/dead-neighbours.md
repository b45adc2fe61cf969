# Machines that were switched off filled the send buffer

Date: 2027-01-07 · Kind: bug · Crate: link · Status: stands

**Found by** a tester (a model that wrote none of the code), on `35b2179`.

**How it showed.** Of 151 validators on one subnet, 50 were switched off. With Linux's usual `wmem_max`, none of 201 blocks had a verdict after 100 s.

**Cause.** Linux keeps a datagram for 3 s while it asks who has the address, and charges it to the sender's socket. All peers shared one socket of 416 KiB, so votes for the living waited behind pings for the dead.

**Fix.** When its socket is full, a node opens another to send from, up to 24 KiB for each validator in all. A machine with the advised 4 MiB opens none below 342 validators.

| Option | Why not, or why |
|---|---|
| Warn, and name `wmem_max` | No fix |
| A second socket for peers that are known to be silent | Among 900, a leader sends to many dead peers that it has never tried |
| A second socket for peers not heard lately | That is nearly everyone, so the living would share it with the dead |
| A socket for each peer | 900 descriptors, of a usual limit of 1,024 |
| **More sockets on demand** | Chosen. It needs no knowledge of who is dead, and keeps the back-pressure of a thin line |

Only the last was built.

**Test.** `dead_neighbours_hold_up_nothing_under_linuxs_default_cap`, which `.ci/checks/dead-neighbours` runs in a network namespace. It fails when no further socket is allowed.

**Cost.** Such datagrams leave from other ports than the node's own. Receivers never look at a datagram's source, but a firewall might.

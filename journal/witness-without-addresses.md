# A witness knew no address of those that went back

Date: 2027-01-08 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on `aed5faa`.

**How it showed.** Three of four validators had moved, and went back to snapshots from after that. The fourth was up, 1.2 s away, with its record and no folder. They replaced a verdict in 4 of 4 runs, and in none at 0.8 s.

**Cause.** The witness knew only the genesis file's addresses, so it could give no sign until the movers had pushed it the handovers. That began 0.6 s into their 3 s, and took a round trip.

| Option | Why not, or why |
|---|---|
| Push at once while listening | It wins 0.6 s, and one lost datagram or a few more handovers lose that again |
| Every mover listens for 20 s | One move would slow every later restart, though the witness reaches those that stayed |
| **All listen for 20 s once two-thirds of the seats have moved** | Chosen. With fewer, every quorum has a member at its first address |

Only the last was built.

**Test.** `a_quorum_that_has_moved_waits_for_a_far_witness_that_knows_only_its_first_addresses` failed after 4 s without the fix. On real nodes the three now wait.

**Cost.** In such a network, a restart of two-thirds takes 17 s longer while a validator is silent. A stranger could always add as much. On the slowest links that [can miss the minute](listening-on-slow-links.md).

# One read of a hung disk silenced `/health`

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

Found by a tester (a model that wrote none of the code). With a node's reads and syncs hung, one request for an old verdict left `/health` and `status`
without an answer, where they should have said `frozen`.

Single verdicts, blocks' accounts, submissions and streams read the archive on the only HTTP thread.

| Option | Result |
|---|---|
| Refuse reads once the node is frozen | Not built. The read may be the first thing to hang |
| Count them as bulk reads | Not built. A submission waits for its height, and would hold that thread |
| A thread for each request | Not built. Up to 768 of them |
| **Poll them on a reader of their own, which they leave while they wait** | Chosen |

They have their own turns too, or an address's `status` would queue behind its hung read. `lattice status` no longer asks a frozen node for its standing, which can read the disk.
`/metrics` stays on the HTTP thread, so that the alert still fires; it asks for the lengths of open files, which a local disk is not needed for.

Cost: two thread switches for each poll of such a request, and an address may use another quarter of a core.

Tests: `a_read_that_hangs_holds_up_neither_health_nor_status`, `status_asks_a_frozen_node_for_nothing_that_is_on_its_disk`.

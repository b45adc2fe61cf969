# Clients could hold what a witness needs

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code). Three addresses without keys each kept one unfinished `POST /v1/proofs` open at each validator. A follower's proof never got in, and a restored quorum replaced a verdict, in 3 of 3 runs. Without a rollback, a search took 14.5 s. A reviewer had noted that 25 addresses can hold all connections.

**Cause.** Searches, proofs and bulk reads ran under `block_on` on their one reader, on the assumption that they wait only for the disk. But a handler reads its own body, and `GET /v1/reports` waits for a height.

**Fix.** I went through all that a proof needs on its way.

| Resource | Before | Now |
|---|---|---|
| A reader | Held while the body came | A body is read before any turn is taken. `block_on` is gone, so work that waits frees its reader on every route |
| The same reader | Shared with searches, which wait for the disk | Proofs have their own |
| The time of a false proof | All its keys were decoded, and all its certificates summed, before the first check | One certificate's check. A true beginning is kept as news, so it is paid for once |
| Points | Shared with the address's other requests, as behind a proxy | An account of their own |
| A connection | First come, first served | When all are taken, the address with most loses its oldest. An address with none always gets in |

**Tests.** `uploads_that_stall_hold_up_neither_a_witness_nor_a_search`, on all seven routes that take a body, and `no_number_of_addresses_can_hold_the_connection_that_a_witness_needs`. Both failed before.

**Cost.** Proofs are now received side by side, so 768 connections can hold 192 MiB for 5 s, where motions could hold 24. A shared bound on those bytes would again be something that clients can hold.
A full server may close a connection in mid-request.

**What remains.** A flood that fills the line, or opens connections from over 768 addresses faster than a request is answered, still keeps everyone out. Clients who share the witness's address behind a proxy can spend its points on proofs of their own.

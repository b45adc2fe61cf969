# Knowing how many validators are up

Date: 2027-01-06 · Kind: bug · Crate: ordering · Status: stands

With 10 of 30 validators dead, the overview said "Alarms: None". The network was one loss from stopping.

| Source | Why it is not the answer |
|---|---|
| Signers of recent certificates | A certificate closes at 600 of 900 votes. The slowest 300 may never appear in one, and would count as dead |
| The ledger's absences | They need three missed seats on accepted blocks, are capped at `n − q`, and stop when the log does, which is when they are wanted |
| The link's silent peers | True, but a node checks only those it sends to, and that is mostly the leader. Leaders are drawn among the living |
| Ping everyone all the time | 180 datagrams a second and their echoes for each of 900 nodes, where upkeep is 0.9 |
| **Ping everyone while someone looks** | Chosen |

The first four were ruled out by reading the code and by arithmetic. They were not built.

The roll call reuses the link's checks, so a detour counts as up, and loss raises the number of tries. Reading a live page or
`/metrics` turns it on for 6 s. `/v1/status` does not, since a test network's client polls that on every node.

Measured in the link's simulated mesh, 20 ms one way (`link::tests::roll_call`):

| Validators | First full count | Deaths | Known exactly after |
|---|---|---|---|
| 4 | 0.2 s | 1 | 2.8 s |
| 30 | 0.3 s | 10 | 2.9 s |
| 900 | 5.0 s | 1 | 0.7 s, by luck: it was next in turn. A whole round is 5 s |
| 900 | 5.0 s | 300 | 5.3 s |

The price is that a page just opened knows little. It says "At least 390 of 900 up" and does not guess.

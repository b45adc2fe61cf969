# Charging clients for what they cost

Date: 2027-01-06 · Kind: decision · Crate: api · Status: stands

## The problem

Each route had a fixed price in points. `/v1/verdicts` cost 20 whether it returned nothing or 1 MiB of proofs, so one address
was allowed 100 full pages a second. A page took about 10 ms, and ran on the one thread that also answers `/health`. An
address that stayed within its limit therefore filled that thread, and everyone queued behind its connections. The report
that we were given had a wait of 15 s; with a history of 5,026 verdicts we saw 4 s.

Reading the other routes for the same fault found one worse: an event stream from `0` replays the whole history for 20
points, and an address may have 64. Three more grow with the network and not the request: a dispute's plot, a dispute's
verdict, and a replayed report, which reads that verdict for one point.

## Options

| Option | Outcome |
|---|---|
| Price a page by `limit` and `proofs` | Not built. The cost also depends on the disputes in the page, the history's depth and the machine, and the next new route gets a wrong price again |
| Charge measured wall time | Not built. On a host with 900 nodes, most wall time is other processes', and honest clients would pay for it |
| Charge measured CPU time, and refuse a debtor | Not built. A client that reads pages one after another was never refused before, and would be now |
| Charge measured CPU time, and make a debtor wait | Chosen. Only one with over 5 s of its own work queued gets a 429 |
| Run bulk reads at a low priority | Not built. They take locks that the voting loop needs, and a starved holder would stall it. The pinned run below shows no need |

Charging alone still lets a burst, or twenty addresses, fill the HTTP thread. So bulk reads also moved to another thread, where
addresses take turns. Light and bulk work have separate accounts, because behind a proxy everyone has one address.
A route counts as bulk unless it is listed as light. Points stay, as the bound on the number of requests.

## Numbers

Four validators on loopback, 5,026 undisputed verdicts, release builds of 8a24b84 and of cb08a64's change, one run each on a shared
32-vCPU machine with a load average of 30 to 65. A Python client kept its connections busy for 12 s, while another address asked for
`/health` every 100 ms on a new connection. CPU is the node's, in cores.

| Load from one address | `/health`, median and worst, before | After | CPU before | After | Served before | After |
|---|---|---|---|---|---|---|
| None | 1, 6 ms | 1, 14 ms | 0.01 | 0.01 | | |
| Pages of 1,000 with proofs, 300 connections | 3,883, 4,183 ms | 1, 11 ms | 0.91 | 0.32 | 1,062 | 330 |
| The same, one connection | 8, 28 ms | 1, 8 ms | 0.90 | 0.31 | 933 | 296 |
| 64 event streams from `0` | 2, 9 ms | 1, 7 ms | 0.99 | 0.46 | 240 | 128 |
| `/`, 300 connections | 1, 5 ms | 1, 6 ms | 0.05 | 0.07 | 6,931 | 6,938 |
| `/metrics`, 300 connections | 1, 15 ms | 1, 32 ms | 0.07 | 0.07 | 6,850 | 6,839 |
| One verdict, 300 connections | 1, 40 ms | 1, 12 ms | 0.05 | 0.06 | 6,941 | 6,868 |

Then the worst case that we could think of: 20 addresses reading such pages on 300 connections for 20 s, with the node pinned to
one core, while a producer sent it one block after another.

| | Before | After |
|---|---|---|
| `/health`, median and worst | 4,569, 4,706 ms | 1, 12 ms |
| A page of 10 for a 21st address | 4,567, 4,707 ms | 250, 293 ms |
| The producer's longest wait for a verdict (2.0 s unloaded) | 12.5 s | 2.1 s |
| Heights a second (1.55 unloaded) | 1.52 | 1.54 |
| Pages served | 1,528 | 1,541 |

We expected the voting loop to suffer on one core. It did not, before or after: it mostly sleeps, and the kernel runs it first.
The harm had been to producers, whose submissions shared the HTTP thread.

## What is left

- A lone reader of a long history is three times slower than it was.
- Writing an answer to its socket is not charged. That is probably why replays use 0.46 of a core and not 0.25.
- Nothing limits bytes a second but the CPU share and the points. On a thin uplink, put a proxy with a bandwidth limit in front.
- The routes that grow with the number of validators were not measured at 900. They are charged by the same clock.

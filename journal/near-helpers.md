# Proposals go through validators near the leader

Date: 2027-01-10 · Kind: decision · Crate: ordering · Status: stands

## The problem

A large proposal takes three hops: from the leader to a carrier, to relays, and to all. With random helpers each hop may cross between continents, which takes up to 140 ms.
A prototype's routes, which crossed once, were only simulated and failed on sites that are 20 ms wide.

## The decision

If every helper is near the leader, only the last hop is long, wherever it ends. That takes no map of the network, only the leader's own round trips.

- A candidate measures them with the ticket that it shows to all anyway. Only an echo of that very stamp counts, so a peer can hardly seem nearer than it is.
- It takes as many of the nearest as bring the bytes soonest, and at least an eighth of all. Round trips within 15 ms count as alike.
- Liars may be all of the near. So repairs take random routes, and so does the rest of a term once more than `f` have lacked a proposal. In every fourth term the finalization goes directly.
- Between near helpers a piece takes a line 15 to 40 ms, by the length of a hop, in place of 40.

The notes on the options that were tried, and on how those constants were chosen, are lost. The figures below were measured afresh.

## Among 1,023, in virtual time

These are the real replicas and links, on the four continents of the `world-*` scenarios, whose sites are 20 ms wide. Cells are the range of seeds 1 to 3, with four proposals each.

```sh
cargo run -p lattice-ordering --example spread -- --validators 1023 --batch 160 --continents --loss 0.001 --views 4 --seed 1
```

| | `--random-helpers` | Near helpers |
|---|---|---|
| Half have the proposal, ms | 184 to 193 | 155 to 156 |
| 99% have it, ms | 284 to 289 | 192 to 194 |
| It is notarized, ms | 295 to 320 | 243 to 244 |
| The busiest relay sends, kB | 945 to 960 | 1,357 to 1,375 |
| Messages that a node takes | 40 to 43 | 66 to 68 |

So it saves about 55 ms a height. The near carry 43% more, and every node takes 60% more messages.

## Among 150 real processes

`world-host` ran for 25 s on a virtual AMD EPYC of 32 cores, as one release build with two switches. The variants took turns on seeds 8302 to 8304, and cells have one figure for each.
The last column is another change: a scenario's delayed datagrams used to wait for the node's loop, which a real line does not, and now have a thread of their own. Its old form is imitated by running that task on the loop.

| | Random helpers | **Near helpers** | Near, with the lines on the loop |
|---|---|---|---|
| A proposal's travel, ms | 117, 120, 133 | 75, 78, 84 | 78, 78, 85 |
| From there to the vote, ms | 20, 28, 19 | 34, 39, 38 | 39, 38, 39 |
| A height, s | 0.30, 0.31, 0.30 | 0.26, 0.27, 0.27 | 0.28, 0.27, 0.27 |
| Undisputed median, s | 1.6, 1.7, 1.7 | 1.3, 1.4, 1.4 | 1.4, 1.4, 1.4 |
| Undisputed p99, s | 2.4, 2.6, 2.4 | 2.0, 2.1, 2.4 | 2.1, 2.0, 2.5 |
| Longest disputed, s | 3.1, 4.0, 3.7 | 2.5, 3.1, 3.1 | 2.9, 3.0, 3.0 |
| CPU beside the lanes, cores | 13.2, 13.6, 13.5 | 13.7, 13.4, 14.2 | 13.6, 13.1, 13.2 |

Near helpers take 45 ms off the travel and 0.3 s off the median wait. The vote takes 15 ms of that back, perhaps because more nodes now check a batch at the same moment on shared cores.

**The lines' thread gains nothing that these runs show.** It changes only the test network. It stays because it is the truer model, and loops are busier among 1,023, where we did not compare it.

# What the erasure code's first use cost, and what else a node's CPU goes into

Date: 2027-01-10 · Kind: decision · Crate: process · Status: stands

## The problem

`realistic` among 900 processes took 19 cores beside the lanes, against a goal of 12, and `peak-failure` took 1.4 cores more than in 0.6.0. We looked for costs that need no change of protocol.

A profile of 300 processes with the same blocks had 2% in `initialize_mul128`, and 5% in the kernel's clearing of new pages. Both lay within a few seconds of the run's first dispute.
The Reed-Solomon library makes 9 MB of tables at its first use. That was the first proposal long enough to be cut into pieces, so **every validator did it on its loop at the same moment,** for about 28 ms with the page faults.
On that busy host the height took 2.0 s, and the next view failed. A real network has the same moment after each switch of release, though it is short where validators share no cores.

## Options

| Option | |
|---|---|
| **The thread that carries blocks' data makes the tables as it starts** | Chosen. A validator then has the 9 MB even if it never sees a long proposal |
| The loop makes them before it joins | It would lengthen every restart, and the pause of a staged switch |
| The library's engine without tables | About 4 ms for each long proposal, by arithmetic |

## What it gained, and what a fuller optimization did

These are alternating runs of `realistic` for 52 s, on seeds 9501 to 9503 and an idle 32-vCPU AMD EPYC. P1 to P7 held in all. The very first run lost 35 core-seconds to other tenants.

| | Cores beside the lanes | Disputed p99, s | Undisputed p99, s | The longest height, ms |
|---|---|---|---|---|
| `2a8ee064` | 20.3, 19.3, 18.7 | 6.8, 4.9, 5.1 | 4.6, 3.4, 3.3 | 2,140, 775, 712 |
| Tables at the start | 19.1, 18.6, 18.2 | 5.6, 5.1, 4.8 | 3.7, 3.1, 3.4 | 828, 816, 738 |
| The same with fat LTO and one codegen unit | 18.6, 18.9, 18.5 | 5.1, 4.5, 5.0 | 3.6, 3.2, 3.2 | 818, 700, 747 |

The run takes 0.5 to 0.7 of a core less in the two clean pairs. **That work has only moved** to before the first block, so it is no saving, and a longer run would show less.
The waits are within noise. Only the first run had a height like that among 300. Both of those were the first network on a new virtual machine, whose fresh pages are dearer, though we did not separate that from other tenants.

Fat LTO gained nothing, [again](cpu-of-a-shared-host.md), and a build took 550 s in place of 174.

## The rest is flat

0.6.0 and this build ran side by side, once, each with 250 validators and the events of `peak-failure`, on an EPYC with IFMA. These are shares of `perf`'s samples outside the lanes, sorted by symbol.

| | Cores | BLS | The kernel | Entries' signatures | Allocation and copying | Tickets and beacons | Planner | Ledger | HTTP and the client | All else |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 3.16 | 29% | 20% | 14% | 10% | 2.5% | 2.0% | 1.7% | 1.0% | 20% |
| 0.7.0 | 3.28 | 27% | 16% | 13% | 10% | 4.0% | 2.1% | 2.3% | 3.7% | 22% |

No single cause stands out for the difference. [Terms of two views](terms-of-two-views.md) draw twice the tickets, and HTTP and the client take more. That is over half of the 7% that was seen among 900, and we did not profile at that size.

`malloc` and `free` are under 6%, and mimalloc has [twice](budget-of-a-node.md) gained [next to nothing](shorter-heights.md#what-was-not-taken), so we did not try it a third time. [The floor](the-floor-of-realistic.md) stands: signatures alone take 10 to 12 cores.

## Wrong guesses

- I took the height of 2 s for the cause of `realistic`'s p99. On a machine that had run a network before, the same moment cost under 0.4 s.

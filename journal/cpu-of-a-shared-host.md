# Where a shared host's CPU goes

Date: 2027-01-07 · Kind: measurement · Crate: node · Status: stands

## The problem

With 900 processes on 32 vCPUs, `peak-failure` and `cheap-storm` miss their targets by a factor of two or more. An earlier profile
blamed the kernel (24%) and the planner (21%). We looked for CPU that could be saved without changing what any node does.

## The profile

`perf record -a -F 99` for the last 20 s of traffic, on an otherwise idle AMD EPYC without AVX-512 IFMA. Figures are shares of the
nodes' protocol threads, sorted by symbol name, so some inlined code counts as other. *Before* is `af61670`. *After* adds the
four changes below that were built, fat LTO included.

| | Cores | Ed25519 | BLS | Kernel | Allocation and copying | Planner and walks | Ledger | Hashes | Other |
|---|---|---|---|---|---|---|---|---|---|
| `peak-failure`, before | 18.9 | 47% | 17% | 10% | 6% | 4% | 3% | 2% | 11% |
| After | 18.5 | 50% | 17% | 8% | 6% | 6% | 2% | 2% | 9% |
| `cheap-storm`, before | 21.9 | 56% | 11% | 13% | 5% | 2% | 2% | 2% | 9% |
| After | 21.5 | 60% | 12% | 8% | 5% | 2% | 2% | 2% | 9% |

Signatures are two-thirds or more. If all else cost nothing, a node would be about 1.5 times as fast.

## The limit

A voter must check one certificate and sign twice, which is [2.0 ms](cost-of-a-height.md), and check each entry, which is
[14.5 µs](signatures.md) without IFMA and 6 with. So a height of `e` entries takes at least `2.0 + 0.0145 e` ms of each node.
A routine block needs 36 entries, and a dispute 601.

| Load | Entries a second | Cores for Ed25519 | With BLS, at 1.5 heights a second |
|---|---|---|---|
| Routine blocks alone | 240 | 3.1 | 5.8 |
| `peak-failure`: 25 disputes a minute | 490 | 6.4 | 9.1 |
| `cheap-storm`: 60 invalid blocks a minute | 840 | 11.0 | 13.7 |
| With the 100 false objections a minute that its runs saw | 1,840 | 24.0 | 26.7 |

Lanes take 4 cores more. So `cheap-storm` nearly fills this host with signatures and lanes alone, and no tuning of the rest can reach its
target there. `peak-failure` takes twice its limit, and leaves cores idle on average. Its disputes also wait for lanes: the
simulator, whose nodes share no cores, misses the same target. On a machine of its own, a validator needs 3% of a core for the last row.

## What each change gained by itself

| Change | Measured by | Before | After | |
|---|---|---|---|---|
| Find the front's reports in one pass, keep its voices, count answers in narrow sums, partition an order instead of sorting it | Instructions of a height's ledger and plan | | 10 to 14% fewer | Chosen |
| Work out once a height whether a validator is available, and size a crew's vector beforehand | The same | | 3 to 5% fewer | Chosen |
| Each test validator's signing record gets its own folder | Kernel time to renew a stamp, 900 processes at once, one run | 683 µs | 452 µs | Chosen |
| Fat LTO, one codegen unit | 900 signatures with IFMA, two runs | 5.9, 6.0 ms | 5.5, 5.4 ms | Left out: a build took 284 s instead of 98 |
| Another allocator | | | Under 6%, by the profile | Not built |

The instructions are callgrind's, over replays of simulated logs with slow heights:

| Log | Entries and open blocks, on average | Before, millions | After both changes |
|---|---|---|---|
| `cheap-storm` | 658, 23 | 10.0 | 8.7 |
| `peak-failure` | 592, 61 | 16.8 | 13.9 |
| `objector-flood` | 1,130, 95 | 30.3 | 25.0 |

That is 1 to 5 ms a height, and on a busy host we could not tell the gain from noise in time. `lattice sim --json` gave the same bytes
before and after in six scenarios.

Every vote renews a stamp beside the signing record. With all records in one folder, waiting for its lock took 3.3% of the protocol's
CPU in `cheap-storm`. That was a cost of the test network, so a real validator gains nothing.

## Together

One pair each, with fat LTO, which the release does not have. Other tenants took 2% of the host in the first run.

| Before → after | Heights, in seconds of log time | Disputed p99, s | Undisputed p99, s |
|---|---|---|---|
| `peak-failure`, 70 s, seed 9400 | 117 in 84 → 132 in 86 | 23.5 → 25.8 | 12.4 → 15.8 |
| `cheap-storm`, 50 s, seed 9401 | 83 in 77 → 97 in 71 | 27.3 → 22.1 | 18.9 → 15.1 |

Heights came 10% and 27% faster, and what was saved went into them. The waits moved both ways, by no more than seeds differ.
P1 to P7 held. In `cheap-storm` one and two invalid blocks were refused without ever being backed.

## Wrong guesses

- I began with the planner. Its 21% came from a contended host with 248 open blocks; without a backlog it is 2 to 6%.
- A profile of the simulator shows its 900 lanes, and hardly its one planner.
- [Aggregation](aggregation.md) was judged at 20 disputes a minute. At `cheap-storm`'s 160, its 6.6 ms a dispute would be 16 cores of
  such a host. It is the only large saving that we know of, and needs a new protocol.

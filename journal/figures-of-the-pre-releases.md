# Figures of 0.5.0, 0.6.0 and the pre-releases of 0.7.0

Date: 2027-01-10 · Kind: measurement · Crate: testnet · Status: replaced

This was the performance page at `2a8ee064`. [That page](../docs/performance.md) now has only the figures of 0.7.0.
Waits are p99s in seconds, from a block's submission to its final verdict. P1 to P7 held in every run unless it says otherwise.

## Four continents

`world-storm` has 1,023 validators of four lanes, 250 blocks a second and 60 disputes a minute. It emulates four sites
with round trips of 20 to 280 ms, and uplinks from 100 Mbit/s. In `world-outage`, the fastest 24% are also cut off for
40 s. These are single runs of pre-releases of 0.7.0 on 120 VMs of eight cores, whose tunnels use their cores too. Goals are in
brackets, and **figures in bold miss them**. All bad blocks were punished.

```sh
lattice run world-storm --hosts $(seq -s, -f 'host%g' 1 120) --host host7 --out run --cpu-share 0.03 --duration 60s --seed 9401
lattice run world-outage --hosts $(seq -s, -f 'host%g' 1 120) --host host7 --out run --cpu-share 0.03 --duration 90s --seed 9402
```

| Scenario | Build and seed | The median VM and the busiest, % busy | Disputed | Undisputed |
|---|---|---|---|---|
| `world-storm` | `9d21bb25`, 9401 | 30, 88 | 4.0 (5) | **3.3** (2.5) |
| | `4a879f53`, 9201 | 37, 82 | 3.7 | **2.9** |
| `world-outage` | `9d21bb25`, 9402 | 37, 84 | **10.1** (8) | **10.7** (6) |
| | `4a879f53`, 9202 | 40, 91 | **14.2** | **16.6** |

In the first row, the median validator used 0.15 of a core beside its lanes, and sent 5 Mbit/s. [The
journal](where-the-time-goes.md) says where the time went.

## 900 validators on one host

`realistic` has 900 validators with one lane each, whose speeds differ fivefold, and 40 shards that each send a block
every 6 s. `peak-failure` has 25 disputes a minute for four minutes, and a fifth of the validators are dead for one of
them. The host is a virtual 32-vCPU AMD EPYC without AVX-512 IFMA.

```sh
ulimit -n "$(ulimit -Hn)"
lattice run realistic --duration 120s --seed 9101 --cpu-share 0.01 --out runs/realistic
lattice run peak-failure --cpu-share 0.01 --out runs/peak-failure
```

Release builds of 0.6.0 at `f4d92e2c` and 0.5.0 at `9accc8ae` ran alternately, [three times
each](what-0.6.0-cost.md) on one seed. Waits and CPU are medians, with their ranges, and memory is the
most in any run. A run has under 100 disputes, so that p99 is its longest.

| Scenario | Release | Disputed | Undisputed | CPU beside the lanes, cores | Largest process, MiB | Bad blocks punished |
|---|---|---|---|---|---|---|
| `realistic` | 0.6.0 | 6.2 (6.0 to 6.6) | 3.5 (3.4 to 3.7) | 17.6 (17.2 to 17.7) | 109 | All 24 |
| | 0.5.0 | 6.4 (6.1 to 7.8) | 3.5 (3.5 to 4.2) | 17.5 (16.9 to 17.5) | 108 | All 24 |
| | The goal | 7 | 3.5 | 10 | | |
| `peak-failure` | 0.6.0 | 11.5 (10.6 to 14.3) | 6.5 (6.3 to 6.6) | 20.0 (19.8 to 20.3) | 57 | 236 of 237 |
| | 0.5.0 | 12.0 (11.7 to 17.2) | 6.0 (5.6 to 9.8) | 19.8 (19.4 to 20.1) | 55 | All 237 |
| | The goal | 15 | 6 | | | All |

The releases' ranges overlap for every wait, so these runs do not show that either is faster.

Nor is 0.7.0 faster here. In three alternating pairs of `realistic` for 70 s on seed 9301, `ff908c75` took 5.5 s disputed
(5.0 to 6.1) and 4.1 s undisputed (3.7 to 4.1), on 19.0 cores (19.0 to 19.3). 0.6.0 took 5.7 s (5.3 to 5.8) and 4.0 s (3.6 to
4.5), on 18.7 cores (18.1 to 18.9). In three pairs of `peak-failure` [cut to 60 s](the-slow-lanes-of-a-dispute.md#real-processes-gained-nothing), `1f161453` took
13.9 s disputed (13.3 to 14.1) and 8.6 s undisputed (7.9 to 11.2), on 21.0 cores. 0.6.0 took 15.5 s (13.2 to 19.6) and 7.4 s (5.8 to
10.1), on 19.5 cores. **The undisputed wait was longer in every pair.**

The following are from pre-releases of 0.5.0. Every process checks every signature, which takes over half of that CPU.
The longest wait in two runs of `chaos` was 49 s, on 26 shared cores. When all 900 are killed, the first verdict comes
about 40 s after their restart.

## Many machines

These are single runs on AMD EPYC VMs of three cores. Those on 128 are of 0.5.0 at `fd65fe49`, and those on 103 are of
an earlier build. The `large` scenarios have 1,023 validators of ten lanes, 341 shards and 57 blocks a second. They
emulate uplinks of 100 Mbit/s, and three sites 90 to 220 ms apart. **Most waits miss their goals**, which are in
brackets.

```sh
lattice run large-calm --hosts $(seq -s, -f 'host%g' 1 128) --host host7 --out run --cpu-share 0.005 --seed 9003
```

| Scenario | VMs | Disputed | Undisputed | Bad blocks punished |
|---|---|---|---|---|
| `large-calm`: 6 disputes a minute | 128 | 9.9 (12) | 6.1 (6) | All 13 |
| `large-peak`: 25 a minute, and the fastest 23% die | 128 | 28.6 (30) | 13.4 (12) | 52 of 53 |
| `large-storm`: 60 a minute | 103 | 21.6 (16) | 13.2 (8) | All 96 |
| `large-site-cut`: 25 a minute, and 22% are cut off | 103 | 49.5 (30) | 19.4 (12) | All 53 |
| `realistic`, at one site | 103 | 5.6 | 2.9 | All 8 |

The two groups cannot be compared. The busiest of the 128 was 59% busy, while the busiest of [the
103](the-target-on-machines.md) were nearly full, and `large-peak` took 52.7 and 19.7 s there. In
`large-calm`, a node used on average 5% of a core beside its lanes. On the 103, it sent 3 Mbit/s, and none sent over 23
Mbit/s, or 52 while it served history.

## Simulated waits

These are of pre-releases of 0.7.0: the `world` rows at `5c762725`, and the others at `9c657ff4`. Each cell is the median of five seeds, with any goal in brackets, and
**those in bold miss it**. The simulator is [too hopeful under faults](../docs/testing.md#the-simulator). The floor is the least
disputed p99 that [any plan could reach](the-floor-of-a-dispute.md), on idle lanes and with a log that takes no time.

```sh
cargo run --release -p lattice-testnet --example waits -- realistic --seed 424200 --seeds 5 --floor
```

| Scenario | Disputed | Undisputed | Floor | Bad blocks punished |
|---|---|---|---|---|
| `world-calm` | 3.1 (4.5) | 2.3 (2.3) | 1.3 | All 40 |
| `world-storm` | 3.6 (5) | 2.3 (2.5) | 1.4 | All 200 |
| `realistic` | **5.3** (4.5) | 3.0 | 3.2 | All 120 |
| `peak-failure` | 10.2 | 4.3 | 5.1 | 393 of 395 |
| `silent-third` | **10.5** (10) | 4.2 (6) | 6.6 | All 95 |
| `storm-40` | **15.4** (13) | 3.9 (4) | 6.9 | All 735 |
| `third-down` | **28.3** (8) | **5.5** (5) | 8.7 | 57 of 115 |
| `silent-objectors`, which breaks P5 | **185** (170) | 5.0 (5), and **49** on one seed | 141 | |
| `large-peak` | 11.8 (13) | **10.0** (9) | 9.4 | All 265 |
| `large-site-cut` | 10.7 (12) | **9.6** (9) | 8.7 | All 265 |

In `third-down` a dispute waits for the dead, since nobody can be slashed without them. In `storm-40` it waits for the
slower lanes after a burst.

The following are of 0.5.0, from seed 990000: 16 seeds of `cheap-storm`, and five of the others.

| Scenario | Disputed | Undisputed |
|---|---|---|
| `cheap-storm` | 6.7 | 3.1 |
| `large-calm` | 8.7 (10) | 5.7 (5) |
| `large-storm` | 10.0 (13) | 6.2 (6) |
| `large-cartel`, on shards that do not flood | 17.7 (30) | 15.3 (12) |

## The log

These figures are of pre-releases of 0.7.0. Simulated ones are the median of five seeds from 9411, with their range, where
each validator has a core of its own. Goals are in brackets.

| Scenario | Blocks a second | Disputed | Undisputed |
|---|---|---|---|
| `fast-calm`, simulated: 1,023 validators at three sites | All 682 | | **2.44**, 2.38 to 2.55 (2.2) |
| `fast-2000`, simulated: the same among 2,000 | All 682 | | **2.53**, 2.52 to 2.56 (2.5) |
| `world-third`, simulated: a third lies, withholds and censors | All 200 | 5.3, 3.8 to 7.0 (7) | 3.8, 3.3 to 4.0 (7) |
| `world-host`: 150 real processes, in three runs of 20 s on a 32-vCPU AMD EPYC | All 200 | 2.6, 2.3 to 2.7 (5) | 2.0, 1.8 to 2.1 (2.5) |

The two in bold miss their goals. [The journal](shorter-heights.md) has each step of a height, with its
floor. In `world-third`, only 1 to 9 of 30 bad blocks had their backers slashed, and none was
accepted. Among 1,023 validators that share cores, [signatures bind](cost-of-a-vouch.md): a height has one for
each validator. `realistic` on one host [cannot reach](the-floor-of-realistic.md) its goal of 2.5 s on 12 cores,
since a log that cost nothing would leave 2.2 s, and signatures alone take 10 to 12 cores.

```sh
lattice sim fast-calm --seed 9411
lattice run world-host --duration 20s --seed 7320 --cpu-share 0.01
```

## Outages and overloads

These figures are of pre-releases of 0.7.0. In `world-outage`, the fastest 24% of 1,023 validators are cut off for 40 s
at 250 blocks a second. The goals are 8 s disputed and 6 s undisputed. New blocks skip the lost after about 4 s, by
[a toss](../docs/protocol.md#orders-and-margins). The wait is longer if the cut also takes the leader, since the log then
stands still for 2 s. [Real machines](#four-continents) wait much longer than simulated ones.

| `world-outage`, simulated | Disputed | Undisputed | Bad blocks punished |
|---|---|---|---|
| The median of five seeds | 5.2 | 5.4 | All 230 |
| The worst | 5.7 | **7.0** | |

The overload lab offers a real network twice its capacity for 20 s. The goal is nine-tenths of that capacity, which [two
of these runs miss](a-backlog-that-costs-nothing.md). They are of a release build on a virtual AMD EPYC. Every
network had its usual waits again 15 s after the backlog's end.

| What is scarce | Capacity, blocks a second | Delivered under twice that, in each run | The backlog lasted |
|---|---|---|---|
| Lanes, among 48 validators | 14 | 15 | 29 s |
| CPU, with 50 validators on four cores | 178 to 186 | **95**, 176, 184 | 27 to 34 s |
| Bandwidth, with 36 validators on uplinks of 2 Mbit/s | 118 to 129 | 129, **92**, 117 | 27 to 28 s |

```sh
cargo run --release -p lattice-testnet --example waits -- world-outage --seed 741000 --seeds 5
python -m lab.overload target/release/lattice lab/overload/lanes.toml
python -m lab.overload target/release/lattice --cores 4
python -m lab.overload target/release/lattice lab/overload/lines.toml
```

## Capacity

These figures were taken on a pre-release of 0.5.0. They are simulated too, so real limits are lower.

Among 900 validators, every lying backer was punished at 40 endless blocks a minute (`storm-40`), at 150 with four lanes
each (`storm-four-lanes`), and at 60 invalid blocks a minute (`cheap-storm`).

On one seed each, 1,023 single lanes keep the minute at 43 blocks a second of 0.3 s. With ten lanes each, `large-calm`
keeps it at 167 blocks a second of 0.8 s, and `large-peak` at 75.

## Carrying blocks' data

`python -m lab.carrying LATTICE FOLDER` runs real processes on 32 virtual cores of an AMD EPYC, with FOLDER in memory. The 150 validators lie on four continents,
with uplinks of 500 Mbit/s and 0.1% loss. A wait counts from when a validator is asked to run the block until it has the data.

| Load | Result |
|---|---|
| 20 blocks of 1 MB a second, each run by 33 or more | In three runs, a median wait of 0.33, 0.34 and 2.4 s, and a p99 of 0.90, 0.97 and 6.2 s. The busiest uplink carries 1.5 to 1.7 times the mean |
| The same on 19 machines of eight cores, whose virtual network takes much of their CPU | The network falls behind, and delivers about 12 of the 20 blocks a second. In three runs, a median wait of 3.0 to 4.3 s, and a p99 of 10 to 16 s |
| A dispute on 5 MB that one validator was given | The longest wait is 2.2 to 2.8 s in three runs |
| Ten validators on loopback, each with 73 Mbit/s each way | 0.08 of a core more than without bytes, in one run |

The hosts of the first two rows are short of CPU: the single one is 87% to 95% busy. Slow fetches then make the planner ask more validators, who fetch too. On the machines a block had 58 runs where 35 do ([K82](../docs/known-issues.md#late-verdicts)).
With the same lines in virtual time, where computing is free, the median is 0.21 s and the p99 0.29 s
(`cargo test --test carrying -- --nocapture`). Waits are several times longer in the first 15 s of data, while the links measure their uplinks.

A validator's line needs 1.25 times the bytes of the blocks that it runs, each way. The door does not know the lines, so keep the sum of the shards'
[quotas](../docs/data.md#the-rules) within that, or verdicts come late.

## Reading the archive

Every verdict that is read is [checked against the certified root](../docs/recovery.md#damage). These are the store's own times
in 0.7.0, for undisputed verdicts in the page cache: the middle of three runs' medians, from a dev build on a busy host
of 32 cores. 0.6.0 had no such check, and its figures are in brackets.

| Verdicts in the archive | One, µs | One by its slot, with its path, µs | A page of 1,000, ms |
|---|---|---|---|
| 10,000 | 17 (3) | 38 (30) | 4.9 (2.8) |
| 1,000,000 | 33 (4) | 76 (51) | 5.1 (2.8) |
| 10,000,000 | 44 (4) | 94 (63) | 4.9 (2.8) |

```sh
cargo run -p lattice-store --example measure -- folder --verdicts 1000000 --disputes 0
```

## Serving 250 verdicts a second

These are two runs of a release build, with ten validators on nine cores of a virtual AMD EPYC. The network kept up with
its 250 submissions a second.

| | |
|---|---|
| A page of 1,000 verdicts | 7.6 to 7.8 ms |
| Any of 17 other routes and pages | At most 2.6 ms |
| A node that was down for 20 s is level | 0.7 s, or 1.0 s with an empty folder |
| A new follower is level with 17,500 verdicts | 0.3 s |

After a start on a long history without disputes, the pages `/` and `/disputes` take 150 ms or more until they have
searched it. In one run of `world-outage` on 120 machines, the 245 validators that had been cut off for 40 s followed
the log again after 11 s at the median, and 14 s at the 90th percentile.

```sh
python -m lab.serving target/release/lattice
```

## Shared queues and thin lines

900 validators share one queue of 100,000 packets a second, and 360 of them are paused for 12 s. No block then waits
over 9.4 to 10.0 s from the pause's end. These are four runs of a release build, on 23 or 32 cores of a virtual AMD EPYC.

```sh
unshare --map-root-user --net python -m lab.shaped target/release/lattice lab/shaped/large.toml --packets 100000 --seed 8201
```

## Streams after an outage

2,000 streams from one address resume on a follower, 25 s behind a network that makes 250 verdicts a second. They are level
again after 26 to 28 s, or after 2.6 to 2.8 s if each is of one shard in eight. Meanwhile the follower uses one core and about
80 MiB. These are three runs of release builds, on a virtual AMD EPYC with 32 cores.

```sh
cargo build --release --workspace --bin lattice --example load
target/release/examples/load resume
target/release/examples/load --shards 8 resume --filtered
```

## A switch of release

A [staged switch](../docs/upgrades.md#stage-the-next-release) pauses verdicts for 1.3 s among 100 validators, 1.8 s among 300 and 9.6 s among 900. These are single runs of release builds on one virtual AMD EPYC
with 32 cores, on which all the new programs start at once.

```sh
python -m lab.staging LATTICE NEXT FOLDER --only smooth --validators 900
```

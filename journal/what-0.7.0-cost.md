# What 0.7.0 gained and cost on one host

Date: 2027-01-10 · Kind: measurement · Crate: testnet · Status: stands

At 200 blocks a second, the median p99 of undisputed blocks fell from 18.3 s in 0.6.0 to 1.9 s. **Among 900 single lanes, no gain is shown,** the goals are missed, and the nodes use up to 1.6 more cores.

## Method

0.6.0 is `779b9b5e`, and 0.7.0 is `883c6a98`. Both were release builds on a fresh virtual AMD EPYC with 32 vCPUs and 128 GiB. The machine ran nothing else, but its host had other tenants.
The releases alternated three times, old first, with no warm-up and a new seed for each pair. No run was repeated or left out.

```sh
ulimit -n "$(ulimit -Hn)"
for seed in 9611 9612 9613; do
    for lattice in OLD NEW; do
        for run in "scenarios/world-host.toml --duration 30s" "realistic --duration 70s" "peak-failure --duration 160s"; do
            rm -rf run && $lattice run $run --seed $seed --cpu-share 0.01 --out run
        done
    done
done
```

Waits are p99s in seconds from submission, cores are those beside the lanes, and memory is that of the largest process. In all 18 runs P1 to P7 held, every block got its verdict, every bad block was punished, and no good one was rejected.

**0.6.0's runs on seed 9611 were disturbed.** During those three, the vCPUs waited 1,557 s for the host's CPUs. In each other set of three they waited 1.2 to 2.2 s. That was measured from outside, for a set as a whole. The disturbed rows have a star, and are in the medians.

## `world-host`

It has 150 validators, 6,000 blocks and four disputes. The goal is 5 s disputed and 2.5 s undisputed, and 0.7.0 met it in every run.

| Seed | Release | Disputed | Undisputed | Verdicts a second, of 200 | Cores | Memory, MiB | Host busy, % |
|---|---|---|---|---|---|---|---|
| 9611 | 0.6.0 * | 41.72 | 42.16 | 85.1 | 15.47 | 84.4 | 77 |
| | 0.7.0 | 2.60 | 1.78 | 198.0 | 13.50 | 56.5 | 57 |
| 9612 | 0.6.0 | 17.67 | 16.50 | 137.0 | 18.05 | 83.0 | 74 |
| | 0.7.0 | 2.74 | 1.89 | 197.1 | 13.20 | 57.8 | 56 |
| 9613 | 0.6.0 | 17.89 | 18.32 | 127.7 | 18.43 | 82.5 | 75 |
| | 0.7.0 | 2.51 | 1.93 | 197.5 | 13.42 | 59.3 | 58 |
| Median | 0.6.0 | 17.89 | 18.32 | 127.7 | 18.05 | 83.0 | |
| | 0.7.0 | 2.60 | 1.89 | 197.5 | 13.42 | 57.8 | |

0.6.0 does not carry this load, so its waits would grow with the run's length.

## `realistic`

It has 900 validators, 467 blocks and five disputes. The goal is 4.5 s disputed, 2.5 s undisputed and 12 cores, and **0.7.0 missed all three in every run.** [The last two exclude each other](the-floor-of-realistic.md) on one host.

| Seed | Release | Disputed | Undisputed | Cores | Memory, MiB | Host busy, % |
|---|---|---|---|---|---|---|
| 9611 | 0.6.0 * | 9.21 | 6.44 | 18.54 | 108.6 | 75 |
| | 0.7.0 | 4.52 | 3.14 | 18.53 | 111.2 | 64 |
| 9612 | 0.6.0 | 4.31 | 3.12 | 16.96 | 106.5 | 60 |
| | 0.7.0 | 4.65 | 3.49 | 18.55 | 110.8 | 64 |
| 9613 | 0.6.0 | 5.06 | 3.26 | 17.23 | 107.1 | 62 |
| | 0.7.0 | 4.73 | 3.33 | 18.52 | 111.7 | 65 |
| Median | 0.6.0 | 5.06 | 3.26 | 17.23 | 107.1 | |
| | 0.7.0 | 4.65 | 3.33 | 18.53 | 111.2 | |

In the two undisturbed pairs, the disputed wait went one way in each. The undisputed one was 0.4 and 0.1 s longer, and the nodes took 1.6 and 1.3 more cores. [Leaders' tickets and HTTP](waits-on-full-lanes.md) are the likely causes of that CPU.

## `peak-failure`

It has 900 validators, 1,067 blocks and 60 to 62 disputes, and a fifth of the validators are dead from 90 to 150 s. The goal is 8 s disputed and 5 s undisputed, and **0.7.0 missed both in every run.**

| Seed | Release | Disputed | Undisputed | Cores | Memory, MiB | Host busy, % |
|---|---|---|---|---|---|---|
| 9611 | 0.6.0 * | 17.32 | 8.37 | 19.88 | 59.1 | 79 |
| | 0.7.0 | 15.39 | 9.64 | 20.39 | 59.1 | 79 |
| 9612 | 0.6.0 | 21.45 | 9.98 | 19.30 | 55.3 | 76 |
| | 0.7.0 | 20.03 | 9.72 | 20.26 | 57.4 | 78 |
| 9613 | 0.6.0 | 13.99 | 6.63 | 19.69 | 56.1 | 78 |
| | 0.7.0 | 12.80 | 6.55 | 20.31 | 61.5 | 78 |
| Median | 0.6.0 | 17.32 | 8.37 | 19.69 | 56.1 | |
| | 0.7.0 | 15.39 | 9.64 | 20.31 | 59.1 | |

The disputed wait was 1.2 to 1.9 s shorter in each pair. But seeds differ by 7 s, and one seed of 0.6.0 has [moved by 4.7 s](the-slow-lanes-of-a-dispute.md#real-processes-gained-nothing) between two runs, so we claim no gain. The undisputed wait was 1.3 s longer in one pair, and level in two. The nodes took 0.5 to 1.0 more cores.

These waits are longer than [those of 0.6.0's whole scenario](what-0.6.0-cost.md) on its own seed, in both releases, so the two entries cannot be compared.

## Against the first working version

`5d9a47c` cannot read `realistic`, so it ran `steady`, whose file has not changed since. The new build is `65a4f905`, shortly before the release. They alternated on another such machine, which had no AVX-512 IFMA.

```sh
lattice run steady --duration 70s --seed 9601 --cpu-share 0.01 --out run
```

| Pair | Build | Promises | Disputed | Undisputed | Cores | Lane cores | Memory, MiB | Host wait, s |
|---|---|---|---|---|---|---|---|---|
| 1 | `5d9a47c` | Held | 44.04 | 7.66 | 16.12 | 4.00 | 27.3 | 34 |
| | `65a4f905` | Held | 5.30 | 3.68 | 19.39 | 1.87 | 47.3 | 7 |
| 2 | `5d9a47c` | **P6 broke** | 44.24 | 7.52 | 15.78 | 4.01 | 23.3 | 6 |
| | `65a4f905` | Held | 4.79 | 3.19 | 18.80 | 1.84 | 47.3 | 2 |
| 3 | `5d9a47c` | Held | 44.43 | 7.36 | 15.65 | 4.00 | 26.4 | 3 |
| | `65a4f905` | Held | 4.76 | 3.10 | 18.65 | 1.78 | 47.3 | 2 |
| Median | `5d9a47c` | | 44.24 | 7.52 | 15.78 | 4.00 | 26.4 | |
| | `65a4f905` | | 4.79 | 3.19 | 18.80 | 1.84 | 47.3 | |

Each run had 467 blocks and five disputes, and punished its four bad blocks. The first version slashed one honest validator in one run. Disputes are nine times as quick now, on under half the lanes' CPU, but with three more cores beside them and nearly twice the memory.

## Carrying data, before and after the last mends

`python -m lab.carrying LATTICE FOLDER --only steady --only dispute` ran on seeds 9801 to 9803, alternately. All audits passed. Times are in seconds.

| Pair | Commit | Fetch of 1 MB, median | Its p99 | A verdict's p99 | Longest fetch of 5 MB | Host wait |
|---|---|---|---|---|---|---|
| 1 | `2a8ee064` | 4.1 | 12.0 | 23.1 | 2.35 | 15 |
| | `883c6a98` | 0.75 | 2.6 | 5.8 | 2.78 | 26 |
| 2 | `2a8ee064` | 0.54 | 2.8 | 6.8 | 2.16 | 2 |
| | `883c6a98` | 1.16 | 4.6 | 6.9 | 2.19 | 8 |
| 3 | `2a8ee064` | 9.7 | 23.3 | 39.7 | 4.02 | 967 |
| | `883c6a98` | 3.6 | 10.4 | 23.8 | 3.69 | 667 |

The mends help in the two pairs in which the old program fell behind, and **cost time in the quietest pair**. No run comes near the goal of 0.4 s, or the 0.9 s that an earlier build once took.
With 1 MB blocks the busiest uplink carried 1.41 to 1.49 times the mean, against 1.46 to 1.75 before. In the dispute it carried 2.26 to 2.80 times, against 1.98 to 2.09.

## What the figures do not show

- **A dispute's true p99.** With under 100 disputes it is the single slowest.
- **The code apart from the host.** The old release always ran first, and the one disturbed set was its own, which favours 0.7.0.
- **Which change gains or costs what.** [The guide to the decisions](decisions-of-0.7.0.md) says which were measured alone.
- **Real networks and loads.** All processes share one host, their blocks are synthetic and carry no bytes, and lanes burn a hundredth of their time.

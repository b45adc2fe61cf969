# What the fixes of 0.6.0 cost on 900 processes

Date: 2027-01-09 · Kind: measurement · Crate: testnet · Status: stands

`realistic` waits no longer than on 0.5.0. In `peak-failure` the median undisputed p99 rose from 6.0 to 6.5 s, inside 0.5.0's range, and one bad block of 237 went unpunished. Protocol CPU rose by about 1%.

## Method

0.5.0 is `9accc8ae`, and 0.6.0 is `f4d92e2c`. Each scenario ran on a fresh virtual AMD EPYC with 32 vCPUs, 128 GiB and no AVX-512 IFMA. The machine ran nothing else, but its host had other tenants.
The releases alternated three times, old first, with no warm-up. No run was repeated or left out.

```sh
for commit in 9accc8ae f4d92e2c; do
    git worktree add --detach ../$commit $commit
    (cd ../$commit && cargo build --release --locked)
done
ulimit -n "$(ulimit -Hn)"
pairs() {
    for pair in 1 2 3; do
        for commit in 9accc8ae f4d92e2c; do
            out=$(mktemp -d)
            ../$commit/target/release/lattice run "$@" --cpu-share 0.01 --out "$out/run"
            echo "$commit exited with $?"
            rm -rf "$out"
        done
    done
}
pairs peak-failure
pairs realistic --duration 120s --seed 9101
```

The rows are in the order of the runs. Waits are in seconds from submission, and memory is that of the largest process. *Host wait* is how long the vCPUs waited for the host's CPUs. It was measured from outside, and is not in the program's output.
In all twelve runs every block got its verdict, no bad block was accepted, no good one was rejected, and no honest validator was slashed.

## `peak-failure`

It ran whole: 240 s on its own seed, 31, with 1,600 blocks and 93 or 94 disputes. The goal is 15 s disputed and 6 s undisputed, with every backer punished.

| Pair | Release | P1 to P7 | Disputed p99 | Undisputed p99 | Longest wait | Protocol cores | Lane cores | Memory, MiB | Bad blocks punished | Host wait, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | Held | 17.23 | 9.76 | 17.23 | 20.14 | 4.77 | 54.1 | 79 of 79 | 87 |
| | 0.6.0 | Held | 14.30 | 6.48 | 14.30 | 20.31 | 4.91 | 54.7 | **78 of 79** | 28 |
| 2 | 0.5.0 | Held | 11.75 | 5.99 | 11.75 | 19.77 | 4.82 | 55.2 | 79 of 79 | 23 |
| | 0.6.0 | Held | 10.57 | 6.64 | 10.57 | 19.98 | 4.90 | 56.3 | 79 of 79 | 2 |
| 3 | 0.5.0 | Held | 12.05 | 5.61 | 12.05 | 19.36 | 4.92 | 54.3 | 79 of 79 | 2 |
| | 0.6.0 | Held | 11.49 | 6.30 | 11.49 | 19.83 | 4.98 | 56.8 | 79 of 79 | 1 |
| Median | 0.5.0 | | 12.05 | 5.99 | 12.05 | 19.77 | 4.82 | 54.3 | | |
| | 0.6.0 | | 11.49 | 6.48 | 11.49 | 19.98 | 4.91 | 56.3 | | |

- 0.6.0 missed the undisputed goal in all three runs, and 0.5.0 in one. In the two quieter pairs 0.6.0 took about 0.7 s longer, so this may be a real cost.
- Its disputed p99 was lower in each pair. But the medians differ by 0.6 s and 0.5.0's runs by 5.5 s, so we claim no gain.
- It took 0.2 to 0.5 more protocol cores in each pair, and 0.7 to 2.5 MiB more.
- The run with the unpunished block was the only one with a `bad-producer` alarm. That fits a block which was [refused before its backers were heard](backers-who-went-free.md), as happened before 0.6.0 too. The records were not kept, so this is an inference.

## `realistic`

It ran for 120 s on seed 9101, with 800 blocks and ten disputes. The goal is 7 s disputed, 3.5 s undisputed and 10 protocol cores.

| Pair | Release | P1 to P7 | Disputed p99 | Undisputed p99 | Longest wait | Protocol cores | Lane cores | Memory, MiB | Bad blocks punished | Host wait, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | Held | 6.36 | 3.48 | 6.36 | 17.49 | 2.08 | 106.7 | 8 of 8 | 57 |
| | 0.6.0 | Held | 6.00 | 3.48 | 6.00 | 17.60 | 2.21 | 109.0 | 8 of 8 | 13 |
| 2 | 0.5.0 | Held | 7.82 | 4.24 | 7.82 | 17.46 | 2.15 | 108.1 | 8 of 8 | 79 |
| | 0.6.0 | Held | 6.24 | 3.44 | 6.24 | 17.17 | 2.21 | 107.4 | 8 of 8 | 72 |
| 3 | 0.5.0 | Held | 6.11 | 3.51 | 6.11 | 16.93 | 2.11 | 107.0 | 8 of 8 | 15 |
| | 0.6.0 | Held | 6.64 | 3.73 | 6.64 | 17.70 | 2.29 | 108.4 | 8 of 8 | 28 |
| Median | 0.5.0 | | 6.36 | 3.51 | 6.36 | 17.46 | 2.11 | 107.0 | | |
| | 0.6.0 | | 6.24 | 3.48 | 6.24 | 17.60 | 2.21 | 108.4 | | |

No cost shows in the waits, as [at `2125b221`](cost-of-the-fixes-for-0.6.0.md). Lanes took about 5% more CPU, and more in every run of 0.6.0 than in any of 0.5.0. We did not trace that.

## What the figures do not show

- **Small differences.** Three runs on one seed show the noise of one machine, and nothing of other seeds. With under 100 disputes, a disputed p99 is the single slowest dispute.
- **The code apart from the host.** The old release always ran first, and in five pairs of six it waited longer for the host, which favours 0.6.0. In `peak-failure` the host grew quieter with each run.
- **Whether more backers go free.** One block against none is too few to tell.
- **Which fix costs what.** Only the two commits were compared, and nothing after `f4d92e2c` was measured.
- **The paths that many fixes changed.** Neither scenario has a data source, a follower, a change of seats, an upgrade or a restart of all.
- **Real networks and loads.** All 900 processes share one host, their blocks are synthetic, and lanes burn a hundredth of their time. A few minutes say nothing of memory over days.
- **A gain over [earlier runs](budget-of-a-node.md) of `peak-failure`.** Those were cut short, on other seeds.

# Figures of protocol 1

Date: 2027-01-06 · Kind: measurement · Crate: testnet · Status: replaced

These runs were made before protocol 2 and its voting rules, so they no longer describe the product. They are kept for
comparison. The *baseline* is commit `5d9a47c`, with [the plain rule](baseline.md).

## One machine

900 validator processes at a CPU share of 0.01, on a virtual AMD EPYC with 32 vCPUs, AVX-512 and one ext4 disk. Each row
is one run of `lattice run SCENARIO`, with the scenario's own seed, on commit `928a74f` unless it names another version.
Builds and small networks ran beside some of them, the baseline's too.

### The main job

| `steady` | Baseline | `928a74f` | Target |
|---|---|---|---|
| Dispute to verdict, p50 / p99 | 30.1 / 36.8 s | 1.5 / **2.8 s** | p99 8 s |
| Submission to verdict, undisputed, p99 | 12.0 s | 4.7 s | 6 s |
| Submission to verdict, disputed, p99 | 48.8 s | 10.8 s | 20 s |
| Bad blocks punished | 12 of 19 | 19 of 19 | all |
| `no-quorum` alarms | 7 | 0 | |
| `protocol_cpu_cores` | 13.9 | 11.9 | 16 |
| Largest process | 29 MiB | 39 MiB | 64 MiB |
| A node's protocol CPU, median / busiest | 15.3 / 19.1 ms/s | 13.1 / 14.6 ms/s | |
| A node's traffic sent, median / busiest | 23 / 69 KiB/s | 26 / 72 KiB/s | |

#### Against 0.1.0, on a second machine

Version 0.1.0 and `928a74f` ran alternately on an otherwise idle 32-vCPU AMD EPYC without AVX-512 IFMA, at a CPU
share of 0.02. Each cell is 0.1.0 / `928a74f`.

| `steady --validators 450 --duration 140s` | Dispute p99 | Disputed p99, from submission | Undisputed p99 | Protocol cores |
|---|---|---|---|---|
| `--seed 61` | 5.2 / 2.5 s | 12.7 / 10.5 s | 4.1 / 4.3 s | 6.5 / 6.4 |
| `--seed 62` | 6.5 / 3.0 s | 14.4 / 11.4 s | 4.1 / 4.2 s | 6.4 / 6.6 |
| `--seed 63` | 5.9 / 2.5 s | 13.4 / 9.7 s | 4.0 / 4.5 s | 6.4 / 6.4 |

| `overload --validators 450 --duration 110s` | Punished, of 90 | Dispute p99 | Undisputed p99 |
|---|---|---|---|
| `--seed 71` | 52 / 54 | 31.4 / 30.1 s | 9.8 / 11.1 s |
| `--seed 72` | 47 / 51 | 29.3 / 32.1 s | 11.0 / 10.1 s |
| `--seed 73` | 40 / 39 | 34.0 / 35.3 s | 9.9 / 11.8 s |

Such a processor checks a dispute's 900 signatures in 13 ms, against 6 ms with AVX-512, by
`cargo run --release -p lattice-protocol --example signatures`. With 900 validators it may miss the CPU target: commit
`ff05bc4`, which took 22 ms, used 19.5 to 20.6 protocol cores there, and no later one has been timed at that size.

### An hour of upgrades

`upgrade-wave` makes 270 machines four times faster and throttles 90 fourfold, with two disputes a minute.

| | |
|---|---|
| Honest validators slashed; honest objections; good blocks rejected | 0; 0; 0 |
| Verdicts; disputed | 24,000; 114 |
| Bad blocks punished; false objectors slashed | 59 of 59; 55 of 55 |
| Closest honest report | 1.38 times from a bound |
| `estimate_shift` | 1.04 |
| Executions repeated; withheld | 0.17% of 1,024,820; none |
| Dispute to verdict, p50 / p99 | 2.0 / 2.6 s |
| Largest process | 49 MiB |

The same hour on 0.1.0 slashed one honest validator, through timing noise that is now filtered.

### Storms and faults

P1 to P6 held in every run, no good block was rejected, and no bad block was accepted.

| Scenario | Bad blocks punished | Dispute wait p50 / p99 | Undisputed p99 | `no-quorum` | Protocol cores | Largest process |
|---|---|---|---|---|---|---|
| `storm`, baseline | 1 of 117 | 35.6 / 36.6 s | 11.0 s | 116 | 14.3 | 28 MiB |
| `storm` | 117 of 117 | 4.8 / 9.8 s | 4.9 s | 0 | 12.5 | 40 MiB |
| `cheap-storm`, 0.1.0 | 220 of 220 | 8.4 / 15.9 s | 10.8 s | 0 | 17.9 | 47 MiB |
| `overload`, 0.1.0 | 61 of 133 | 23.6 / 32.8 s | 9.7 s | 68 | 14.4 | 46 MiB |
| `third-down` | 14 of 23 | 2.9 / 27.8 s | 10.5 s | 0 | 9.5 | 44 MiB |
| `silent-third` | 19 of 19 | 9.0 / 18.8 s | 8.7 s | 0 | 10.2 | 41 MiB |
| `cartel` | 11 of 11 | 1.5 / 3.3 s | 5.3 s | 0 | 12.6 | 53 MiB |
| `chaos` | 41 of 41 | 2.8 / 84.6 s | 91.6 s | 0 | 10.9 | 57 MiB |

- In `cheap-storm`, all 104 false objections were slashed too.
- In `overload`, 24 a minute of the 60 were punished, against a target of 20. Every verdict came within 52 s. From a
  minute after its end, disputes took at most 5.9 s.
- In `third-down`, the nine disputes with exactly 600 up are `inconclusive`, as the rule
  requires. They wait for the slowest machine, and the longest is inside the
  target of 30 s.
- In `cartel`, `estimate_shift` was 1.04, and the closest honest report was 1.38 times from a bound.
- The waits of `chaos` include 85 s without a quorum. The checker ran beside it, and all
  27 of its checks held. On 0.1.0 it also passed `over-a-third-down`, where nothing became final with 301 down.

The highest rates run with every bad block punished are **25 runaway blocks a minute** and **60 invalid ones**.
The first is close to the ceiling, going by `overload`. Higher rates of invalid blocks have only been
simulated.

Short runs of one seed spread 1.3-fold, probably because the host's
speed changed after the reference probe was set.

## Many machines

Small VMs with one core and 4 GiB; the first host had four cores. Their traffic went through tunnels that use those cores, and
their processors varied up to twofold. Each run was made once. The 1,000-validator run used commit `81dded8`, those of 100 and 250
used `2ad8b9c`, and the fault run `3fdbc2e`. None of these has head starts. [scale-out.md](scale-out.md) tells what they found.

Two sites lay 80 ms apart. Between 120 and 125 s a tenth of the machines lost power for good.

| | 100 validators | 250 validators | 1,000 validators |
|---|---|---|---|
| Scenario | `spread-100` | `spread-250` | `steady --validators 1000 --duration 3m` |
| Machines; killed | 30; 3 | 238; 25 | 268; 28 |
| CPU share | 0.1 | 0.5 | 0.1 |
| Promises P1 to P6 | held | held | held |
| Verdicts; disputed | 1,200; 13 | 1,200; 14 | 1,200; 14 |
| Bad blocks punished | 11 of 11 | 11 of 11 | 11 of 11 |
| Good blocks rejected; alarms | 0; 0 | 0; 0 | 0; 0 |
| Dispute wait, median; longest | 4.0; 5.3 s | 3.7; 6.0 s | 3.9; **10.6 s** |
| Longest dispute wait before the kill | 4.6 s | 5.3 s | 5.3 s |
| Submission to verdict, undisputed, median; p99 | 2.0; 5.3 s | 2.0; 5.4 s | 2.8; 7.1 s |
| Submission to verdict, disputed, longest | 14.3 s | 14.8 s | 20.4 s |
| Protocol CPU, median node; busiest | 13.4; 17.9 ms/s | 14.2; 19.0 ms/s | 15.7; 20.7 ms/s |
| Sent, median node; busiest | 23.1; 35.7 KiB/s | 23.3; 49.8 KiB/s | 25.4; 110.7 KiB/s |
| Received, median node; busiest | 22.0; 24.1 KiB/s | 23.3; 27.7 KiB/s | 27.1; 43.3 KiB/s |
| Largest process | 44 MiB | 38 MiB | 38 MiB |

- With so few disputes, p99 is the longest wait. The aim is 10 s, and 1,000 validators missed it: the two
  disputes that opened during the kill took 9.1 and 10.6 s. No other took over 6.4 s.
- Ten times the validators cost the median node 17% more CPU, and 10% more traffic sent. The busiest
  sends three times as much, since a leader sends each certificate to everyone.
- The 1,000 validators ran three or four to a machine, and 99 were killed. One to a machine, at a CPU
  share of 1, has not been run.

### `outside-faults`, 60 validators on ten machines

| Result | |
|---|---|
| Promises P1 to P6 | held |
| Independent checker | All 24 checks held |
| Verdicts | 350 of 350, the same on all 60 nodes |
| Bad blocks punished | 35 of 35 |
| Good blocks rejected; honest validators slashed; alarms | 0; 0; 0 |
| First verdict after the split healed; after the power came back | 0.9 s; 5.8 s |
| Longest wait for a verdict; less the two outages | 86 s; 36 s |

Nothing became final during the last fault. A leader needs a direct link to a quorum, since votes are
not forwarded, and only the first host's six validators had one.

In `lab/`, commit `928a74f` passed, with all 27 checks held and 35 of 35 bad blocks punished.

## The simulator against real runs

These comparisons are of release 0.1.0, whose simulator had no limit on a batch. The real runs are 900 processes at a
CPU share of 0.01 on one 32-vCPU AMD EPYC virtual machine.

| Scenarios | Agreement |
|---|---|
| `steady`, `storm`, `third-down`, `silent-third`, `cartel` | The same number of bad blocks punished in each. The simulated dispute p99 is 19 to 26% too short |
| `steady`, `storm`, `cartel` | The undisputed p99 is within 8% |
| `overload` | Too hopeful: 100 of 133 punished, against 61 |
| `cheap-storm` | All punished in both, but a dispute p99 of 3.9 s against 15.9 s |

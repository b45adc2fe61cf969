# The executor in a worker process

Date: 2027-01-06 · Kind: decision · Crate: execution · Status: stands

## The problem

In 0.2.0 a chain's executor ran on a thread of the node. With an executor that one block could break:

- a panic or a failed allocation took down all 7 nodes, over 100 times as they restarted and met the block again, and other shards
  waited 80 s;
- one call that never returned stopped every lane in the network until a restart, with a clean `status`;
- an executor could not say "invalid". A first wasmi chain gave traps a fixed digest, as the docs suggested, and a producer that
  claimed that digest got them accepted;
- on a CPU clock with 10 ms ticks `probe` printed 0, and `submit --work` made an endless block.

## Where to cut

| Option | Why not, or why |
|---|---|
| `catch_unwind` on the thread | Catches neither a failed allocation, a stack overflow nor a hang |
| A process for each block | Starting one takes 3.5 ms before the executor is built, and a lane could not keep a warm probe |
| A process behind `Executor` | 16 round trips a slice, and each would fall inside a timed chunk |
| **A process behind `Meter`** | Chosen. The stopwatch is in the worker, so a slice is one round trip, outside the timing. The lane's logic is the same for a worker, a thread and the simulator |

Only the last was built. `cargo run --release -p lattice-execution --example worker_overhead` compares it with the thread. These are
medians of 21 alternating rounds on a 32-vCPU virtual machine at a load of about 50, with the worst round in brackets:

| | Thread | Worker | Floor: the thread, and bare round trips of 11.5 µs |
|---|---|---|---|
| An empty slice | 1.8 µs (3.0) | 12.9 µs (19.8) | 13.3 µs |
| An empty block: begin, one slice, end | 4.1 µs (6.7) | 37.9 µs (58.2) | 38.6 µs |
| A 0.5 s block in 26 slices, by the wall clock | 516 ms (547) | 514 ms (530) | |
| The same, as reported | 494.6 ms (503.8) | 495.4 ms (510.4) | |

So the worker is at its floor, which is 0.06% of a block. Shared memory with spinning could go below a socket's round trip, and would
burn a core to save that. Ending a run could skip its round trip, but a hang in the run's destructor would then be laid on the next block.

The built-in workloads stay on a thread (`main_with_trusted`), so that 900 nodes are 900 processes. No block can crash them.

The worker is `/proc/self/exe` with the node's own arguments and two hidden flags. A hidden subcommand would be tidier, but a 0.2.0 chain
whose `main` reads `--data` from its arguments would then build another executor. What cannot be kept is memory shared between `main` and
the executor; such a chain changes one word to `main_with_trusted`.

## Limits

**Memory** is `RLIMIT_DATA`. `RLIMIT_AS` would refuse virtual machines that reserve gigabytes of guard pages, and a cgroup needs
privileges. The limit is a constant of the executor, not a node's setting, so that all validators fail on the same blocks.

**Time** is watched by the lane, which looks at `/proc/PID/stat` after each 100 ms without an answer. `RLIMIT_CPU` counts a process's
whole life, and misses a call that sleeps. A wall-clock deadline would end good blocks on a starved or paused machine. So a call may compute
for the limit, and be found asleep for the limit; waiting for a core is neither, and a pause counts as one look.

A call that is ended could be called a timeout, which would also slash the block's backers. But the lane cannot tell it from a deadlock
or a failing disk of its own, so it passes. The price: backers of a block that hangs the executor go unpunished.

**Blame.** A worker holds several runs, so the block under which it dies may be innocent: another took the memory, or the kernel or an
operator sent the signal. So a crash is tried once more in a fresh worker. A hang is not, since it costs seconds.

A race showed in the tests: when the lane asked a new worker to start, one that had already panicked reset the socket, and its message
was lost. The worker now speaks first.

## Invalid and finished

`Executor::state` has a default, so 0.2.0's executors build unchanged; a new return type for `advance` would have broken them.
The stopwatch turns `Invalid` into the complement of the claimed result, which no claim can match, so the lane has one path for both.
The chunk in which a run ends counts in full: it is short for its units, and the noise filter would take its speed for the true one.
The time of `result` now counts too, since a producer could hide work in a state root.

Writing the wasmi example showed a trap that the worker cannot close. When the host has no memory left, wasmi makes `memory.grow` return
−1 and carries on, so that machine gets another result and objects. The example panics there instead, and the guide warns of it.

## The probe and the clock

`probe` took the median of five readings in 4 ms, and gave 0.62 or 1.10 ms on a host that flips between two speeds. A longer median
would still be one or the other. It now takes the geometric mean over 3 s, and gives the scatter. With 45% and 55% of readings slow, that
gives 0.80 and 0.85 ms. On a steady but busy host six tries gave 0.761 to 0.780 ms before and 0.764 to 0.783 ms after: no gain there,
but the scatter of 2% says that the host is steady.

A clock with ticks over 25 µs cannot time a 50 µs chunk. The wall clock is no substitute for a validator, since a pause would become an
objection. Such a node still votes, runs no block, and names the clock. A producer risks nothing, so `submit` uses the wall clock.

## On real nodes

| Input | 0.2.0 | Now |
|---|---|---|
| A block panics the executor, 7 nodes | Over 100 crashes; another shard waits 80 s | No crash; another shard's block takes 1 s |
| A call never returns, 4 nodes | Every lane stops for good | Rejected in 5 s; the next block takes 1 s |
| The wasmi drill, with data deleted after each verdict | With 0.2.0's lane, 6 of 8 good blocks rejected | 8 of 8 accepted, both liars slashed and no one else, in three runs: optimized, unoptimized, and on 2 cores |

In those drills checks took 27 to 37% of one validator's lane. 33 of their 43 blocks are invalid, and a lane runs an invalid block twice
before it says so; with 60 more good blocks and 20 fewer traps (`--good 60 --lies 10`) it was 12%, on a host whose probe scattered by 15%.
A block whose data never comes takes 32 s, since lanes wait 30 s for it.

# Executors whose work is done in another process

Date: 2027-01-08 · Kind: decision · Crate: execution · Status: replaced

## The problem

A tester (a model that wrote none of the code) made `advance` and `probe` call a virtual machine over a Unix socket. Four nodes accepted blocks of 5 to 8.5 s, signed as 3 to 5 ms, and `status` showed nothing.
The contract forbids waiting in a call, but nothing checked it. A CPU clock cannot see that work, and the probe went through the same socket, so the ratio looked normal.

The lane must pass and name the fault. It must not do so on a machine that is starved or paused, where elapsed time also runs ahead of CPU time.

## Options

I built only the last. The others fell on paper.

| Option | Why not |
|---|---|
| Compare elapsed time with CPU time | Takes every starved or paused machine for a sleeper |
| Subtract the wait for a core, from `schedstat` | Leaves `SIGSTOP`, the freezer and a paused guest. In a worker, the caller also sleeps while its helper threads wait for a core, and ended threads leave no figures |
| Count voluntary switches, or calls that slept | A stop is a voluntary switch too. An executor that does all its work in `result` has one such call, like a machine that was paused once |
| Count `SIGCONT` | A signal handler in a library, and still blind to the freezer |
| Let the worker's supervisor look more often | Covers no trusted thread. It looks only at slices over 100 ms, which misses an executor that hides four-fifths of its time |
| **A thread in the same process samples the caller's state** | Chosen |

A sampler needs no list of causes. A caller that waits for a core is in state `R`. Whatever stops the process stops the sampler too, so no sample is taken. Only `S` counts, so a cold disk or swap (`D`) does not.
In a thread only the caller is looked at, since only its time is counted. In a worker every thread must be asleep.

The stopwatch only reports `asleep_us`. The lane decides, so the rule is tested without a clock.

## The rule

A run is void once it has slept for over 200 ms and for longer than it has computed. The lane tries once more, and then passes with the fault `asleep`.

- Half is the limit that matters: a block of 4 s must not read as 2 s.
- 200 ms on a machine ten times quicker than the reference is 2 s there. Less hides nothing, and an executor that waits a moment for a local database keeps working.
- I first meant to keep one tally over all recent runs. That would stop an executor with 2 ms blocks and a 5 ms lookup, which does no harm.
- A slice ends after 100 ms of sleep. Its budget is CPU time, so a sleeper's slices would otherwise grow until the worker took them for a hang, and named the wrong fault.

## Checks

`crates/execution/tests/isolated/sleeping.rs` runs whole lanes, in a thread and in a worker, against a real second process. With the limit raised out of reach, its first test fails with a `valid` reading of a few milliseconds for a block of 8 s.
Lanes pinned to one core beside two busy threads, or stopped for four-fifths of the time, still give their reading. A sleeper on that starved core is still found.

## A call that waits by yielding

I had written here that an executor which polls burns CPU, and is timed by that. Another tester (a model that wrote none of the code) polled with `sched_yield`, on a core that the other process shared.
The caller was in state `R` throughout, and four real nodes accepted blocks of 4.3 and 7 s as 30 to 110 ms.

The kernel books a yield as an involuntary switch, like a preemption, and shows no system call for a runnable thread. What differs is the CPU time between switches: tens of microseconds, against a scheduler's slice.
My first fix counted a thread as asleep once it had lost its core 32 times within 3 ms of CPU.
Judging each look by itself would be simpler, but on a machine with a twentieth of a core, a few false looks would outweigh the run. Counting all switches would take two threads that hand small jobs to each other for sleepers.

That fix was worse than its bug. The same tester put a loop of `usleep(10)` on an honest lane's core. It interrupts 12,000 times a second, so the lanes were taken for yielders,
and four nodes rejected a good block as `unavailable`, with no broken executor at all.

| Option | Result |
|---|---|
| Make `sched_yield` do nothing, with seccomp | Not built. The poller would then burn CPU and be timed. But the filter passes to every child, and not every sandbox allows one |
| The sampler moves to the suspect's core, and sees whether it is interrupted too (`sleeping-executors-trial.patch`) | Failed. Half of its trials ran in peace, since the scheduler lets a newcomer finish its slice |
| **Turns under 30 µs, and under a third of the time** | Chosen |

| Thread | CPU in a turn | Share of its core |
|---|---|---|
| The yielder | 5 to 20 µs | Under 1% |
| Beside the waker | 60 to 78 µs | About 80% |
| Beside the waker and two busy threads | 65 µs and more, since the waker is starved too | About 20% |

A false alarm now takes a neighbour that interrupts after every 30 µs and also takes two-thirds of the core. A fair scheduler does not grant both, but a real-time priority would.

## A call that waits by spinning

I measured whether a better test of yielding could close this. One process did 1 s of work, and another waited for it on the same core, with a worker's niceness. Each figure is of one run.

| The waiter | Its CPU time | CPU in a turn |
|---|---|---|
| Yields after each 100 µs | 43 ms | 159 µs |
| Yields after each 1 ms | 318 ms | 992 µs |
| Never yields | 329 ms | 4.8 ms |

The last row hides two-thirds, and is to the kernel exactly an honest lane beside a busy neighbour. So neither a wider limit on turns nor a filter that disables `sched_yield` closes it, and a limit of 159 µs would take in the honest lanes of the table above.
Only the contract rules such an executor out. `known_issue_so_is_spinning_between_yields` has the first row.

## What is left

- One call that sleeps for over 4/3 of `overrun` in a worker still ends as a hang. The lane passes, the log says that the call slept, and the fault is `executor`.
- An executor that spins while another process works is timed by the CPU that it burns. One that spins for over 30 µs between yields, on a core that it shares, can still hide some of its time.
- Test networks' lanes have no sampler, since the built-in workloads never sleep and 900 more threads would cost CPU.

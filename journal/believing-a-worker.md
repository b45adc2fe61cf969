# A node believed its confined worker

Date: 2027-01-10 · Kind: bug · Crate: execution · Status: stands

## How it showed

A tester (a model that wrote none of the code) let a block act as code would that has left its virtual machine. Two packets put every lane to sleep for 50 days. 2,000 idle threads used up the user's tasks, and nodes exited. It also mapped 6 GiB past `MEMORY_LIMIT`, and opened `/proc/self/fd/2` for reading.

## The cause

Confinement said what a worker may touch. Nothing checked what it says, or how much it takes. Going through each field and each wait of the line gave more of the same kind:

| A worker could | Now |
|---|---|
| Claim any time for a slice, for which its lane slept | A run's claims may not exceed twice the CPU time that the kernel has counted. A lane with a worker never sleeps |
| Claim no time, so that one turn never ended | A run may hold its lane for eight times its claims and four longest sleeps. Then the worker is ended, and the block waits |
| Answer without reading, until the node's `sendmsg` blocked for good | The node never waits to send |
| Ask for a new worker at each start of a run, at no charge | After two, the block is charged and rests |
| Answer out of turn, and stay | It is ended |
| Report any CPU time, which overflowed a sum | The node reads the kernel's clock, and the field is gone |
| Report any probe, and so make the limit on a call hours or microseconds | The ratio behind limits stays within 0.1 to 10 |
| Start any number of threads | It is ended above 256 and four for each core. Its `RLIMIT_NPROC` is three quarters of the node's |
| Fill shared mappings and stacks | It is ended once its resident and swapped memory exceed the limit |
| Take other workers' output from the shared pipe | That is a socket, which `/proc` cannot open |

The crate also started a thread for each child that was stuck in the kernel. A list holds those now.

Two smaller faults came from a review and from another tester. A hard link to the key in a readable folder went unnoticed: where a private file has several links, the named folders are now searched for it. And musl aborts by `tkill`, which passed for a forbidden act.

## Options

- **Forbid `MAP_SHARED` and `MAP_GROWSDOWN`.** Executors that work on 0.7.0 could use either. Watching costs one read of `/proc` in 100 ms.
- **`RLIMIT_NPROC` alone.** It counts all of a user's tasks, binds no root, and knows nothing of a service's `TasksMax`. So it is only the first line.
- **Allow `tkill`.** It reaches any process of the user. The trap cannot narrow it either, since musl blocks all signals first. So it works only on the main thread, and fails elsewhere as if absent, after which musl crashes by other means.
- **Refuse any key file with several links.** A backup by hard links would then keep a running node from starting its next worker.
- **Bound a run by the wall clock.** A paused machine would end good runs. A call counts for 100 ms at most, plus what the looks have seen.

Only the chosen ones were built.

## What it costs

Each call reads the worker's CPU clock, which is two system calls. An executor with more threads than the bound is ended, and so is a run that sleeps for most of over 16 s. A program that opens `/dev/stdout` in a node's worker fails, as it does under systemd's journal.

## What is left

- Memory that is filled and not mapped, as in a `memfd`, is not counted. Only a cgroup sees all of it. The kernel ends the worker first.
- Between two looks a worker can use up a cgroup's tasks for up to half a second.
- A worker still has the node's environment. The manual promises that, and a variable that vanished in silence could change an executor's results.
- The AArch64 filter has still never been compiled or run, and the manual now says so. No musl build was run.

## Tests

All in `crates/execution/tests/isolated/hostile.rs` failed on 0.7.0's code, as did `a_hard_link_to_the_key_is_noticed`. Where one test has several cases, only its first was seen to fail. `no_child_can_open_the_shared_output_to_read_it` is in `crates/process`.

# Leads on workers

Date: 2027-01-08 · Kind: review · Crate: execution · Status: stands

Each was tried once, on four real nodes with a custom executor. None slashed anyone or accepted a bad block.

| Lead | Result |
|---|---|
| The executor prints, and the node's standard output is a file | 4 of 4 accepted |
| It prints to a pipe that is closed, or full and never read, on every node | `println!` panics or sleeps, which counts as a crash or a hang. 4 of 4 were `unavailable` |
| It sleeps 300 ms in `begin`, or 5 ms in each `advance` | 15 of 15 accepted within 3 s, another shard's among them |
| A block of 6 s sleeps 5 ms in each `advance` | Refused, and another shard's 5 were accepted. The longest wait was 9 s: sleep holds the lane, and counts toward no depth |
| 72 `SIGKILL`s of random workers in 37 s, as by the OOM killer | 48 of 48 accepted within 2 s. A validator passed on a block under which it lost two workers |
| The executor starts a process, and the worker is killed or the node gets `SIGTERM` | The process ends too |
| The same, and the node gets `SIGKILL` | The process lives on: the kernel ends only the worker |

We changed no code for the second row or the last. The guide now tells of both.

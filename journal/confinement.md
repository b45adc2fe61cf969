# Confining the workers

Date: 2027-01-10 · Kind: decision · Crate: execution · Status: stands

## The problem

A tester (a model that wrote none of the code) put a real virtual machine behind 0.6.0. As an ordinary user, its worker opened the
key file, the verdicts for writing and the node's memory, made a connection and started a process. Every lane runs every shard's
blocks, so one hole in a virtual machine reached a quorum's keys.

The same freedom let an executor work in another process, where no CPU clock of ours sees it. Two detectors guessed at that from
sleeps and yields, and a known issue showed that spinning between yields got past both.

## The hard part: a refusal must not become a vote

A prototype used Landlock and a list of denied calls, each of which failed with an error. That keeps a block in. But an executor of
0.6.0 names no folder, so its every read would fail, and one that takes a failed read for an invalid block would then object to
good blocks on every validator at once. No fault budget covers that. The options:

| Option | Why not |
|---|---|
| Errors only, as in the prototype | The wrong vote above. Only the executor sees Landlock's error |
| Refuse every executor that does not implement `readable` | It breaks those that read nothing, and misses one that names one folder of two |
| Kill at any `open` if nothing is named | The C library and the worker's own code open files under `/proc` and `/sys`, some at unforeseeable times |
| Look at `errno` after each call | It belongs to one thread, and the next failure overwrites it |
| Have the node answer seccomp's notifications | The node would read a hostile process's memory, and a container that already listens allows no second listener |
| **Trap each `open`, make it again, and end the worker if Landlock refuses** | Chosen. It costs the project's first `unsafe` code: a signal handler, and one `pre_exec` |

Only the last was built. The others were ruled out by reasoning. The trap protects nothing and only reports: a test opens the key
past it, and Landlock refuses all the same.

The block then gets a crash's second try, and after that an ordinary error in place of `Fatal`. Passes for a crash can reject a
block, and an executor that was not upgraded would do that to every good one.

## Other choices

- **Allowed calls, not denied ones.** The prototype's list left `kill`, `chmod`, `prlimit` and `F_SETOWN` open. Calls since Linux 5.1
  fail with `ENOSYS`, so that a newer C library, which tries and falls back, does not end every worker of a network on the same day.
- **Only Landlock's first version.** Seccomp forbids whatever later ones restrict, so 5.13 behaves like the newest kernel. For the
  same reason a thread from before `main_with` is refused everywhere, although the newest kernels could confine it.
- **Refuse, do not take away.** Closing a file that `main` opened, or clearing the environment, could change results in silence: the
  tester's chain chose its fork by a variable. Only inherited files, and variables that hold a key, are removed.
- **Confine in the worker, not before its `exec`.** The latter would cover `main` too, but a refused read there would go unseen.
- **Rules are on inodes.** A folder that is made or replaced after the start has none, and the WebAssembly example makes its own at
  the first fetch. So each run's start compares the named paths, and the worker is replaced without blame.
- **The node tries confinement in a child.** 0.6.0's unit kills whoever calls `seccomp`, so a trial on a thread would end the node
  without a word.
- **`submit` and `check-executor` run blocks confined too.** A producer's block holds its users' code. `probe` and `genesis` run only
  the probe, and read no key.
- **The data source is not confined.** It needs the network and writes files.

## Wrong guesses

The first list killed every worker at its start: `rustix` asks for the auxiliary vector by `prctl`. So unlisted `prctl`s now fail
with `ENOSYS`, which next broke the second filter's own `PR_SET_NO_NEW_PRIVS`. Both show what a list of allowed calls costs: a library
that makes a harmless call which is not listed stops a chain, with that call's number in the log.

The worker that is replaced for a new folder at first gave its caller `RunLost`. A lane begins again after that, but
`check-executor` took it for a failed `begin` just after the WebAssembly example's first fetch. That example's drill of data found it.

## What was seen

Four nodes ran wasmtime 48, with Cranelift, parallel compiling and memory images, as an ordinary user. No systemd ran, so the unit's
filter of calls was loaded with libseccomp (`.ci/under_unit.py`), and `/proc` was mounted with `hidepid`. Four good blocks were
accepted. One that traps in a guard page was refused. The fourth node named no folder, and took a failed read for an invalid block.
It gave no reading and no report, and its log named the path and the step. With 0.6.0's unit, wasmtime could not make memory
executable. Without that one line, the node exited with 2 and named the filter.

`check-executor` on that chain, in turn, in a debug build on a busy host:

| | Confined | `--unconfined` |
|---|---|---|
| The probe's quickest call, µs | 67.8, 68.2, 68.0 | 67.8, 67.9, 67.3 |
| A block, ms | 46.1, 45.1, 46.7 | 46.2, 43.3, 40.8 |
| A worker's start, ms | 100, 104, 67 | 34, 58, 44 |

The list for AArch64 was never compiled or run, and a kernel without Landlock or seccomp was only imitated, by a filter.

## What it deleted

The thread that watched each call for sleep, the judge of yields, the fault `asleep`, and their tests. A sleeping call is still ended
as a hang and charged to its shard, and `check-executor` still names one. With `--unconfined`, nothing notices work in another process.

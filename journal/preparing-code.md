# Code is prepared outside a block's time

Date: 2027-01-10 · Kind: decision · Crate: execution · Status: stands

## The problem

In a trial of 0.6.0 with wasmtime, compiling happened in `load` and counted as the block's time. After an upgrade to 3.2 MB of code, which took
3.5 s to compile, each worker was ended as hung before it could keep anything. 10 of 10 blocks of 15 ms were rejected. The only way round
was to compile in the data source, which is unconfined and has no limit. [The statement's entry](one-statement-for-a-block.md) fixed the format and a plan.

## The decision

A block names its code. A validator has `Executor::prepare` called once for it, in a new confined process, and keeps the output. Until then the block
waits as it would for its data. [The manual](../docs/executor-code.md) has the outcomes and the caps.

These four things go beyond the plan.

**A validator prepares code that it is not asked to run.** The plan prepared on the first duty. But a validator runs one block in 25, and a block
needs about 35. After `k` blocks, a sample still has `35 × (24/25)^k` who are not ready, which is over one until the 87th block. So every open block's
code is now wanted at once, by *foresight*. That is arithmetic, and we did not measure it against a build without. Its price is that a hostile shard's code
is compiled by all and not by 35, so foresight has one place only, and serves no shard that is charged.

**The charge is not the lanes'.** We meant to add the time to the lanes' charges for wasted time. That would do nothing: a block that runs without
trouble clears them, and the next thing after a preparation is such a block. It would also have made the lanes wary of hangs on every shard.
What a shard uses up is the preparers. So they have a second instance of the same `Charges`, and a charged shard takes turns with its like, at the lowest priority.
We first set a threshold of 100 ms, as the lanes have. With foresight, 40 shards that each sent new code of 90 ms in every block would then have had a core of every validator for nothing.

**A dispute has twice the limit.** Code at the limit is prepared by some and not by others. Liars could back a bad block with such code, and too few could report for
a quorum. We took this from what we know of Polkadot, whose limit for running is more lenient than that for its vote on new code. The default of 10 s comes from
the window: the slowest machine needs 9/4 × (10 + 2.5) = 28 s of its 35.

**What is kept is bound to the program file, the settings and the processor's features, and not only to the version.** A release that forgets to change its version would
load another compiler's machine code. wasmtime refuses that with an error, which a lane takes for missing data, so the shard would wait for ever. Hashing the program costs one read at the start.

## The options that lost

| Question | Option | Why not |
|---|---|---|
| Past the limit | A `timeout`, which can slash | Compile times follow the probe too loosely to be evidence |
| | Wait for ever, as for data | The producer would never learn why |
| How a worker gets the output | Let it read the node's folder | No new system call, and the page cache is the only copy. But a data folder mounted `noexec` could run no code, and a full disk would stop a shard |
| | Send the bytes along the line | 7.6 MB for each run or each worker, in packets of 8 kB |
| | **A sealed `memfd`, passed with each run** | Chosen. It needs `recvmsg`, and the line is a worker's only socket. A block's data can later go the same way |
| How the node gets it | Packets | The watchdog looks at a process only when it is silent, so a subverted compiler could talk on without end. The node now passes a blank file, ends the process, and seals the file |
| Who asks | A queue of wishes | It needs cancelling. Each lane now states what it wants at each turn, and what nobody wants is never begun |
| `prepare` | A method with `&mut self` | Building an executor may take 30 s, and each try has a new process |
| `Input` | Public fields | It has methods, so that the block's bytes can be added without a break |

**A virtual machine that only ticks** gets `Ticking`, a coroutine from `corosensei`. A thread for each run would also suit machines with thread-local state. But its work
would leave the core on which the probe is taken, and an executor on the node's own thread would not be timed at all. We did not build that. A run that is dropped is
told to stop through its tick, since unwinding through compiled frames is unsafe. wasmtime keeps its calls in a thread-local list, so its example uses its own fibers.

## Figures

`upgrade_drill.py` of the wasmtime example ran once on four real nodes, in the development profile, on 32 cores that had about 200 other runnable threads. So the waits
are those of a machine that gives a process an eighth of a core, and only the CPU times carry over. We did not run 0.6.0 beside it: the rejections above are the trial's.

| | 10,631 bytes of code | 3,155,500 bytes |
|---|---|---|
| Blocks accepted | 3 of 3 | **10 of 10** |
| CPU for preparing, on each node | 20 to 30 ms | 6.35 to 6.40 s |
| Prepared size | 37 kB | 7.6 MB |
| `submit` of the first block | 0.70 s | 54.8 s |
| `submit` of the others | 0.48 and 0.76 s | 0.50 to 1.28 s |

With the large code, `check-executor` found 0.8 ms for `begin_with`, which maps it, in a block of 71 ms. Two nodes were then restarted with the code's file taken away, and a third stopped. The next block
was accepted in 1.14 s. Since 6.4 s is near the limit, the example now builds Cranelift without its assertions in that profile.

A second run had that build, linked blocks and a calmer host. Again 10 of 10 were accepted. Preparing took 3.2 to 4.3 s of CPU on each node, the first block 4.03 s, and the other
nine 0.50 to 0.76 s, against 0.46 to 0.50 s before the upgrade. `begin_with` took 0.6 ms of a block of 10 ms. The block after the restarts took 3.82 s.

## What is left

- Lattice does not carry the code. A data source is told only the `Block`, so it can bring code only if the block's data names it.
- A validator that is compiling says `no-data`, so a block's account cannot tell that from missing code.
- `check-executor` still refuses one unit of over 1 ms, which a dear precompile has even with `Ticking`.
- The simulator and the fault simulation have no blocks with code.
- CI builds the wasmtime example and runs it on real nodes, but not its lints and five unit tests. They pass by hand, and a patch added their check later, as `wasmtime-tests`.
- `Ticking`'s cost for each tick and each pause has not been measured, and revm has not been run on it.

# Fetching a block's data on demand

Date: 2027-01-08 · Kind: decision · Crate: execution · Status: replaced

## The problem

Up to 0.4.0 a chain had to bring every block's data to every validator. With 40 shards and 5 MB every 6 s that is 267 Mbit/s into each,
though only 35 of 900 run a block. An executor could not well fetch by itself. `begin` must not wait, a thread in the worker is charged
to whichever block ran last, it knew of no one who holds the data, and a lane looked again only after up to 2 s.

## Where the fetch runs

Only the last was built. The others were ruled out by argument.

| Option | Why not, or why |
|---|---|
| A method of the executor, in the lane's worker | All the worker's CPU time counts as a block's, and it takes no probe while its threads work. Ten lanes would have ten sources |
| A process for each fetch | It could be killed, but the chain's `main` would run for each block, and no connection would be kept |
| One more worker process for all fetches | It would survive an abort too. But it needs a second wire protocol and supervisor, and killing it for one shard's hang ends the others' fetches |
| **Threads of the node, between the planner and the lanes** | The lanes are shown a duty once its data is there, so the lane, the worker and the simulator did not change |

The price is that a source which aborts or exhausts memory ends the node. A panic does not. It did at first, through the process's panic hook:
a tester (a model that wrote none of the code) ended four of seven nodes with one block before the hook had its exception.

`fetch` is async, so that the node can cancel one that hangs. Each also has a thread to itself, so one that hashes or blocks delays no other.

## The rules

- **Places.** A limit for each shard under a common total lets a few hanging shards use up the total. So each shard has one place of its own, and takes up to three more from 32 shared ones.
- **A need belongs to a block, and stored data to a salt.** Otherwise a producer could copy another shard's salt, and either hold up its fetch or get its data deleted.
- **The pass** is the lane's: `unavailable`, 30 s after the logging. It never comes before 10 s of tries, or five failures.
- **A stuck line.** At first those 10 s also ran while a block waited behind fetches that got nowhere, on the guess that its shard was to blame anyway. The tester sent 20 hanging blocks and then a good one,
  which was rejected without one request. Waiting for a place would be right but late, at four blocks in 10 s. Cutting tries short, or adding places after a few seconds, would starve a backlog on a slow line.
  So a shard's limit is lifted once all its fetches are 20 s old.
- **Release** at the verdict was the first idea. But a validator whose data always comes late proves its work with a reading after the verdict, and needs someone to still serve that block.
  So data stays while any validator owes a reading of it, and 10 s more, since the lanes' ledger is not final yet.
- **Restarts.** The node could keep a list of its fetches on disk, which would be a new format and a sync for each. It asks the source what it holds instead.
- **Hedges** fetch only once the block has a vote, or after 10 s if they are within twice the sample. The planner invites every idle lane to a block that is unanswered for 10 s.
  With 300 validators and a hanging source, 70 fetch at 11 s, where 300 have the duty. That was not enough: the planner went on to seat 105 at 14 s, and all at 23 s.
  It now waits until the data is due, and 70 fetch among 100, 300 or 900. The block is rejected after 30 s, or up to 40 s with a third down, where it was 31 s (24 runs in log time).

## Figures

`data_drill.py`: 22 nodes on loopback, debug builds, on a busy 32-vCPU virtual machine. The producers are one Python process.

| | 26 cores | 3 cores |
|---|---|---|
| Downloads for 30 blocks, and runs (660 if all fetched) | 240, 240 | 240, 240 |
| Median wait, 171 bytes | 0.52 s | 0.73 s |
| Median wait, 5 MB | 0.55 s | 0.80 s |
| The same beside nine blocks with bad data and a slow one | 0.72 s | 0.95 s |
| A dispute over 5 MB that slashes five liars | 1.8 s | 3.5 s |

**The worst gap was corrupt data.** Each try downloaded it again: 252 times for one block. Loopback hid most of that, but eight such blocks would fill a line of 100 Mbit/s.
The example now stops asking an address for a module once it has sent 8 MiB in vain. That left 36 downloads. With this and the next two changes, sound blocks beside the bad ones took 0.56 s.

One fetch of 5 MB from `wasm-serve`, as the least and median of nine. Reading and hashing it takes 3.7 ms, and `curl` needs 3.3 ms, so the floor for one thread is about 7 ms.
The host's load moved between the rows, so the least is the better guide.

| | Least | Median |
|---|---|---|
| At first | 11.4 ms | 19.5 ms |
| The server reads 512 KiB at a time, not 64 | 7.4 ms | 8.7 ms |
| The client also hashes and writes as it receives | 7.1 ms | 7.8 ms |

## What is left

A whole sample is asked at once, when no one holds the block yet. So the producer sends about 35 copies, which takes 1.4 s at 1 Gbit/s and 14 s at 100 Mbit/s (computed, not measured).
Holders help only later: in a dispute, and for stand-ins. Anything better needs pieces, and so erasure coding, which is the chain's.

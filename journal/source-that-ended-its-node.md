# One block's data ended every node

Date: 2027-01-09 · Kind: decision · Crate: execution · Status: replaced

**Found by** a tester (a model that wrote none of the code), with a data source written from the manual.

**How it showed.** `fetch` checked data on a helper thread, which panicked. All four nodes exited, and again after each restart: 156 exits and no verdict in 100 s.
An abort or a lack of memory in a source did the same, as [data-on-demand.md](data-on-demand.md) had accepted.

**Cause.** The source ran in the node, whose panic hook spared only the threads that it had named itself.

**Fix.** The source works in a process of its own. If that ends, each call that was under way is made again in a process to itself, with its time begun anew.
A shard whose fetch dies there is kept out of the shared process for ten minutes.

| Option that lost, by argument | Why |
|---|---|
| Spare more threads in the hook | It leaves aborts and memory |
| One process, restarted | A block that aborts it every 2 s lets no fetch of over 2 s end |
| A process for each suspected shard | The same, for that shard's good blocks |
| A process for every fetch | No connection is kept, and a source that locks its store cannot work at all |
| End the process at any panic, for fear of poisoned locks | A source whose first fetch panics would never get to a second |

A source that locks its store opens only once. There a suspect call gets the shared process to itself, which is slow but blames the right block.

A process can also go on failing, from a poisoned lock or a leak. While no fetch succeeds, every eighth try is repeated in a new process. If that works, and the old one fails even on the stored copy, it is replaced.

**What failed.** I first asked that second opinion at every fourth try, whatever other fetches did. A new process of the wasm example does not know who has sent it bad data, so its drill counted 76 downloads where 66 are allowed.
I also ended the shared process as soon as one fetch had blocked its thread for 35 s. A second such fetch then began its 30 s anew, and missed its minute in the test below. The process now ends after its other calls.

**Tests.** `no_fault_of_a_chains_code_ends_a_node_or_gives_a_wrong_or_late_verdict` (`.ci/checks/chain-faults`) tries 14 ways in against 8 ways to fail, on 98 networks of four real nodes.
`crates/execution/tests/isolated/sources.rs` has the locked store and the poisoned lock.

**Cost.** One more process for each node. `data_source` may be called several times, and a source no longer shares memory with the node's `main`.

**Left.** The further processes broke sources that 0.5.0 ran, and [are gone](one-instance-of-a-source.md). `main_with_trusted` keeps its source on the node's threads. Where a store is locked, a block that poisons the source can poison each new process before a good block's turn.

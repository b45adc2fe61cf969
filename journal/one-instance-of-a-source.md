# Second instances of a data source broke sources that 0.5.0 ran

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: replaced

**Found by** a tester (a model that wrote none of the code), on four real nodes, with a source written from 0.5.0's manual.
[An earlier fix](source-that-ended-its-node.md) had brought all six.

| How it showed | Before | After |
|---|---|---|
| The source sweeps unfinished downloads as it opens, and another shard gets a 404 | A good block is rejected | Accepted after 18 s |
| It locks its store and blocks its thread, and a producer goes silent: a sound shard's wait | Over 100 s | 0.7 s |
| It waits for its lock and opens in 15 s: a 404's rejection | 78 s | 31 s |
| One block aborts a locked source, among 19 shards with fetches of 5 s | 41 of 57 late | None late, 11 s at most |
| It lists its store in memory, and one block aborts it | The shard's data stays | None stays |
| 40 shards get a 404: children of one node | 37 | 2 |

**Cause.** The node opened the source again in throwaway processes: for a call that had been lost in a crash, for a shard that had hung or crashed one, and for a second opinion on plain errors.
0.5.0 had opened it once, so a source may assume that.

**Fix.** There is one instance at a time, and `held` is its first call. Second opinions, processes for single calls and their lock are gone.

- *When it is replaced* (`health.rs`): when it dies, or on evidence that errors alone never give. That is a poisoned lock, a lack of memory or files, or calls that never return while no fetch succeeds.
  A thread that blocks past its deadline is otherwise left alone, as in 0.5.0.
- *Who is to blame for a death* (`triage.rs`): a call that has been lost once and then ends a process by itself. The process says which calls are inside a poll, so an async source's culprit is known at once, and goes first and alone into the next process.
  With a blocking client all are inside. They then begin again together, the one that dies at the same age is the likeliest, and ties are halved.

| Option that lost, by argument | Why |
|---|---|
| Keep second opinions, and only ask them of an idle source | A 404 on a quiet network still closes a source that opens in 70 s |
| Replace the process after any panic or blocked thread | One silent producer would cost all shards their downloads every 35 s |
| Blame at the first death | A kill from outside, or another call's memory, would get a good block rejected |
| Name the thread in a handler of `SIGABRT` | It needs unsafe code, and misses helper threads |

**What failed.** In a simulation of 20 shards (`errands/tests.rs`), my first halving never ended: a suspect that had been kept back stayed one, so the last two took turns for ever.
A shard whose every block poisons a lock held the others for 74 s, until it had to rest from its second block on.

**Tests.** That simulation, and in `tests/isolated/sources.rs` the five that had been expected to fail.
`a_source_whose_lock_one_block_has_poisoned_is_replaced` no longer needs the block to be rejected first where the store is locked.

**Cost.** A block that aborts the source now stops all shards for two openings and one fetch of its own, where an unlocked source had lost one opening. So `check-executor` refuses an opening of over 20 s.
A source that fails for good with an error of its own words is no longer replaced. As in 0.5.0, it shows the fault `data`.

**Left.** A fetch that hangs while it holds a lock is found only after 35 s, so blocks that were behind it from the start may be passed on.

# Blocks that hung the executor starved other shards

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on four healthy nodes.

**How it showed.** Three of eight shards sent a block every 6 s that hung the executor. The other shards' blocks of 20 ms waited up to 100 s, and the wait was still growing.
One such shard was enough on machines three times slower than the reference.

**Cause.** A hang holds a lane for 4/3 of `overrun` and ends in a pass. The door [charges a shard](one-door-rule.md#the-charge) nothing for a pass, so its turns were never put back.

**Fix.** The lane, which alone knows why it passed, puts the shard's next blocks after all other work. Such shards take turns there, so an honest one does not wait behind another's backlog.
That ends with the first of its blocks that the validator answers, or after ten minutes, which [proved too long](a-crash-that-starved-its-shard.md). Disputes keep their place.

| Option that lost, by argument | Why |
|---|---|
| Charge for every pass | Missing data costs almost nothing, and liars could put an honest shard back |
| Charge for passes in a block's first 30 s, which missing data never causes | Once hangs have made a backlog, all passes come later |
| A new cause in the pass | It changes the ledger, and liars can give it too |

On the same networks the longest wait is now 11 s, and 27 s on the slow machines (one run each).

**Test.** `shards_whose_blocks_end_the_worker_take_turns_after_all_others`, in `crates/execution/tests`, failed before the fix. `missing_data_does_not_set_a_shard_back` guards the other side.

**Cost.** After a hang or a second crash, even one that was the machine's fault, that validator runs the shard's next block only in spare time.

**Left.** A hang cannot be interrupted, so a block can still wait for one. Each validator learns for itself, so each shard's first hang comes in its turn, as does its first after a good block:
15 shards that begin at once can hold one lane for a minute. A hang in the destructor of a run that has its result sets no shard back.

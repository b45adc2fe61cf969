# Many waking neighbours made a sound lane look asleep

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: replaced

**Found by** a tester (a model that wrote none of the code). Four nodes shared a core with 24 loops of `usleep(50)`, and rejected 11 of 12 good blocks.

**Cause.** Turns of under 30 µs [counted as yielding](sleeping-executors.md). So many neighbours, or one with a real-time priority, leave an honest thread no more.

**Fix.** After a call that seemed to yield, the same thread spins for 2 ms in our own code. If it loses its core over 16 times there too, the yields do not count. The earlier trial had used another thread, which the scheduler favoured as a newcomer.

**Test.** `nor_is_losing_it_to_very_many_such`, which was not seen to fail without the fix. The tester's script then accepted all its blocks, in one run.

**Cost.** An executor that waits by yielding, against the contract, can hide its time beside a waking neighbour.

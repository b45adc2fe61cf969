# Three tools that failed wrongly

Date: 2027-01-09 · Kind: bug · Crate: pages · Status: stands

**Found by** testers (models that wrote none of the code), on `9accc8ae`. Each test was seen to fail without its fix.

**The outside checker called P5 broken when a shard was retired.** It counted every block that it had sent, also those that rightly got 422. A block is now
excused only if it was refused, was never counted, and a handover shows that its shard was retired. Excusing every 422 would have hidden
[the lost slots](backlog-lost-its-slots.md). Test: `test_only_a_retirement_excuses_a_refused_block`.

**A run's summary counted each newcomer as a node that hung.** A newcomer serves no API before it has its seat. The summary and the report now count its
silence from 10 s after that. The audit's excuses are as they were. Test: `a_newcomer_counts_as_silent_only_once_it_has_its_seat`.

**An interrupted `keygen` could not be repeated.** It writes two files, and refused if either existed. With a secret and no public file it now writes the
public file, and says that it kept the key. Test: `a_keygen_that_was_interrupted_can_be_repeated`.

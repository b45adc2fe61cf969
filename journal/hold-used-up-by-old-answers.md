# Old answers of peers that had joined used up the hold

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes, in three ways. Each replaced a served verdict.

- A holder answered once and died, or a laggard that had kept running was cut off. The first real quorum, 35 s later, had no hold.
- A node that waited to join kept the end that a holder had named. That holder's clock stopped, and the node's copy ran on. With
  one laggard, every hold then ended at once.

**Cause.** A peer that had joined was never asked again, so its word never expired. We had seen that while mending
[the split](hold-used-up-by-a-split.md), and wrongly argued that such a quorum joins within 3 s.

**Fix.** The exception is deleted. Until a node joins, it asks every peer again after 5 s of silence. After 10 s, neither that
peer's presence nor the end of its hold counts.

**Tests.** `a_peer_that_answers_once_and_dies…`, now with every kind of answer, and `the_end_of_a_peers_hold_that_it_named…`.

**Cost.** A node that waits to join asks each running peer once in 5 s.

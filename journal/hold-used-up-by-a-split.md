# A split, or a second joining, used up the hold

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** reading: the first while a like bug was mended, and the second by a tester (a model that wrote none of the code).
Among 100, a split of 20 s between vouching and joining left a hold of 13 s. An outage while a node joined anew left none.

**Cause.** Time counted toward the hold without evidence that a quorum was up. A peer that had vouched was seldom asked, so
its silence was excused for up to 10 s for every eight validators. While a node joined anew, no one looked at all.

**Fix.** One rule covers both: time before a joining counts only while a quorum keeps answering. Every peer that has not
joined has 10 s, and is asked again after 5 s of silence. The longer patience and the special case for a silence of all are
deleted.

Counting always from the joining would be simpler still. But among 900 that takes 10 s or more (`power-cut-on-900.md`),
which every power cut would then pay.

**Tests.** `a_split_of_many…`, among 19, 100 and 900, and `an_outage_or_a_pause_while_a_node_joins_anew…`. Both failed
before. The peers of `peers_that_are_seldom_asked…` now answer what they are asked. They had ignored it, as in a split.

**Cost.** A joining that takes over 5 s asks each peer once more in 5 s. Joining anew lengthens the hold by a round trip.
Neither was measured on 900 processes.

# One 404 after another took 0.3 s each

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code). A program that asked for 256 shards' next slots in turn saw a verdict after 78 s, against 1 s on 0.5.0.

**Cause.** Each 404 needs a question to a quorum that began after the request. A node asked only on a tick, at most every third, and charged itself for all validators.

| Option | Outcome |
|---|---|
| Reuse an answer for a second | As fast as 0.5.0, but a client could see a verdict on one node and then a 404 on another |
| Deny without asking if the slot has no block | No rule bounds how soon a block can be logged and decided |
| Ask a sample | Only a third need be honest and know of a final batch, so the sample's first two-thirds can miss it |
| Ask at once, and pay 2 ms for each peer asked | Taken. A node sends 500 questions a second at most, as a large network's always could |

The case now takes 1.8 s.

**Open.** A question needs two-thirds of the validators, so a poller gets 50 answers a minute among 900. That is enough for 40 shards, and not for 341
(`known_issue_a_poller_of_many_shards…`). These figures are from the unit test, without delays.

**Tests.** `one_denial_after_another_waits_for_no_tick` failed first. `questions_follow_each_other_as_fast_as_their_cost_allows` bounds the cost.

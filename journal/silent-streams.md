# A stream stayed open on a node that had lost its seat

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A validator was replaced as the guide says. A client that streamed from its node got 1 of 48 verdicts and then only keep-alives, so it never resumed elsewhere: 2 of 2.

**Cause.** A stream ended only for a fork, and not for the other reasons for which the node refuses a new one.

**Fix.** It asks what a new request would be told. That also covers a node that is outdated, or has lost its handovers.

**Test.** `a_stream_ends_when_its_node_loses_its_seat`, which failed without the fix.

**Cost.** A stream also ends when its node begins to fetch a snapshot. A node that is merely cut off still keeps its streams, since it cannot tell that from an outage.

Another tester found that such a node answered 503 for every verdict, though the manual says that it still serves those of its era. It now does, and answers 503 for any that it lacks. The same test shows that, and failed before.

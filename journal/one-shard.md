# One shard's verdicts, other origins, and vanished clients

Date: 2027-01-08 · Kind: bug · Crate: api · Status: stands

## Finding one shard's verdicts

A bridge wants one shard of up to 341, in the order of `sequence`, so that ids and pages work as before.

| Option | Judgement |
|---|---|
| Scan the tree's listings | 54 MB for each day of history, at every request for a shard that has gone quiet |
| The index by shard and slot | Slots do not close in order, and a producer numbers them as it likes |
| A link in each listing to the shard's previous one | It changes the file's format, points backwards, and breaks at a hole |
| A table of (shard, sequence) in the same index | Chosen. One look-up for each verdict: a page of 1,000 from the middle of a day took 17 ms |

It about doubles the index's writes. Old folders lack the table. Treating that as a lost index would have rebuilt it before the node votes, with 503 for every single verdict meanwhile.
So the checkpoint counts the two tables apart, and the ordinary repair fills the new one in the background. A search never passes over a hole or an unindexed part, since an empty page would say that the shard has nothing there.

## Other origins

Allowing every route would let any page that an operator opens read a validator on loopback, with its peers' addresses. So only what is proved, and submissions, which are signed, have the header.
For the same reason a follower's status numbers its upstreams, and does not name them.

## Streams of vanished clients

A tester (a model that wrote none of the code) had a gateway forget 64 streams. They kept their places for up to 761 s, since the write timeout begins only when the kernel's buffer is full.
`TCP_USER_TIMEOUT` of 10 s closes a connection whose bytes go unacknowledged. Keep-alive probes would not do: they are not sent while data is outstanding.
With the tester's script, all 64 now resume after 11 s. Before, none had after 60 s. A silent stream has a comment every 10 s, so the worst case is 20 s. The option exists only on Linux.

# Event ids that mean the same on every node

Date: 2027-01-05 · Kind: decision · Crate: api · Status: stands

## The problem

A client times disputes from `/v1/events`, while the node that it listens to may be killed, or may
jump ahead by a snapshot and never see some heights. It must resume on another node with nothing lost
or repeated. But only verdicts are numbered and kept; a dispute's opening is in no archive.

## Options

This was settled by reasoning; only the last option was built.

| Option | Why not |
|---|---|
| A ring of recent events, numbered by the node | The numbers mean nothing elsewhere, and a restart or snapshot leaves a gap |
| The same, with the height as the id | Portable, but the gaps stay |
| An archive of events beside the verdicts | A second thing to store, prove and catch up on |
| Rebuild the true order from verdicts | A dispute's verdict can come 50 s after its opening, so each step reads 50 s ahead: over 300 verdicts |
| **A place among the verdicts, and a mark on the open disputes** | Chosen |

Every dispute is either open, and so in the ledger, or closed, and then its verdict says when it
opened. The id holds the next verdict and the last open dispute announced. A verdict whose dispute is
past the mark is preceded by that dispute's event.

The stream then needs no queue: a new height only wakes it, and it reads what its id lacks. Live
delivery, a slow reader and a replay from the network's start are one code path.

## The price

Two streams may order disputes differently, though never a dispute after its verdict. Alarms that
belong to no block replay only while the ledger lists them. The scheme also needs log time to grow at
every height, since the mark is a time.

`any_id_resumes_on_another_node_with_nothing_lost_or_repeated` closes two disputes in the reverse of
their opening, and resumes from every id of a live stream and of a replay on another node.

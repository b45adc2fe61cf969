# One standing for the node, and one owner of a submission

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

The notes on these two changes are lost, and this was written from their commits. Neither was meant to gain time, and neither was timed.

## What may the node do now?

A review of the design found seven answers to that in the node's loop, such as `is_ready`, `may_work` and `is_following`. They lay in four files. Some went by what the node had published for other threads, which it read back under a lock.
So whether a step was allowed could depend on whether the turn had published yet, and the order of a turn was written down nowhere.

Now `node/standing.rs` works out four answers together, each with its reason: whether the node is ready for clients, may sign its lane's answers, may run a backlog, and may vote. The node keeps its own copy of what it shows, and never reads the published one.
What clients leave for it has an inbox. The order of a turn is the opening comment of `node/mod.rs`.

The four stay apart because they do differ. During a hold a node works and votes, but is not ready.

## Who answers a submission?

The outbox decided that an entry was settled, and answered. But a client then looks for what it was told is in the log, and the node had not yet shown that height. At an era's end it does so only a whole height later.
So the API waited a second time, by its own copy of the ledger's rule for which answers can still change.

Now the outbox keeps an answer until its height is shown, and the API passes on what it gets. The rule is `Admissibility::is_over` and `may_count`, in the ledger alone.

## A backlog that fed itself

Two scans grew with the backlog, and so made it longer.

| Scan | Mend |
|---|---|
| Each new reading or submission had the whole outbox looked up in two ledgers | Only what is new is looked up, until a ledger changes |
| Each turn of a lane searched all claims for each block on its agenda. In a backlog that took 30% of all CPU | The claims have an index |

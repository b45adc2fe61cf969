# A switch that dead nodes completed

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes. Seven of ten nodes were ready, two of them died, and the eighth became ready.
The switch passed, six nodes ran the new release and two the old, and no verdict came with eight of ten up. From 0.4.0, a leaver's signal did the same with no fault at all.

**Cause.** A signal stays open for 30 days, and a motion counts as its author's approval. So `q − 1` live nodes passed a dead node's signal.
The first design had claimed that "the approvals show that a quorum is running", and overlooked the author's.

| Option | Judgement |
|---|---|
| Signals that expire | 0.5.0 refuses a motion that holds anything beside a release |
| Every node renews its signal | A height takes one motion, so 750 renewals take six minutes and crowd out all other motions |
| Leave out those whom the ledger calls absent | It lags by half a minute, and a node that went back to the old program is present. Used for the margin of `f/2` only |
| Approve only a signal of the last 10 s of log time | Chosen. All `q` were then running the new program within those seconds. If none is that young, one seat in turn renews its own |

Seats that an approved motion takes away do not count, and no node approves while a change of seats has passed.
On 0.5.0 the leaver's case did not show even before this fix, since its ledger leaves leavers out. From 0.4.0 it now passes too.

**Tests.** `a_ready_node_dies_before_the_last_is_ready` in `lab/switching/mishaps.py` runs the real 0.5.0. It got no verdict in 120 s before, and its longest wait is now 5.2 s. `src/upgrade/readiness.rs` tests the count. The tester's case of ten passes.

**Cost.** While enough seem ready and under a quorum approve, the log takes a motion and its approvals every 10 s. That ends once the dead are absent, or those who went back withdraw. It was not run among 900.
A node can still die after it has approved: see [a failed switch](a-failed-switch.md).

# A producer's motion that was outdated before its shard's first block could still pass

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** reading the code. It was what [an earlier fix](motions-outdated-before-the-upgrade.md) left open.

**How it showed.** On real processes. Under 0.5.0 a motion for a shard's key lacked one approval, and a second motion for that shard passed before its first block. After the upgrade, one late approval passed the first.

**Cause.** Protocol 5's ledger is the same whether or not such a change was made. Only the handovers show it, and a ledger must follow from its snapshot and its batches alone.

| Option | |
|---|---|
| Drop every producer's motion once an era has ended | Stored networks of three releases have a current one, which must still pass |
| Convert the ledger with the committee's keys | Misses a key that was changed and changed back, and a replay would depend on more than the log |
| Refuse such approvals at the door | A lying leader could log one |
| **The first batch of protocol 6 says so** | Its leader and its voters have the handovers, and a replay needs none |

**Fix.** That batch drops the open motions for producers if a handover has changed the shard of one since it was logged. Voters refuse a batch that fails to. A leader that cannot read its handovers drops them too, and such a voter takes either. The mark does nothing at later heights.

**Test.** `a_motion_that_was_outdated_before_its_shards_first_block…`, on folders that `9accc8ae` wrote. Before the fix, `approve` passed the motion.

**Cost.** A byte in each batch. Current motions for other shards' producers go with an outdated one, and a lying first leader can drop them too. They can be proposed again.

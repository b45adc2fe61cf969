# Seed 614: a node on slow disks showed verdicts two seconds late

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** the check `fault-seeds`: a wait of 60.4 s, after a hold, with syncs of 400 ms.

**Cause.** The slowest lane of a bare quorum was busy throughout, so the block was final after 58.1 s. One node then showed it
2.3 s after the others. A node without a client checks finalizations only every 2 s. A client that comes wakes it, but waits just
50 ms for the loop, and a loop on slow disks is nearly always in a sync. So by the code, a client that polls never counts as there.

**Fix.** A node whose syncs take longer than a client waits checks each finalization as it comes.

**Test.** `slow_syncs_keep_no_node_from_showing_what_is_final`, with syncs of 200 ms. The longest lag was 2,080 ms, and is 630 ms.
Seed 614 waits 57.6 s. It stays near its minute, since its lane has that much work.

**Cost.** One pairing check a height, and not one every 2 s, on nodes whose syncs take over 50 ms.

## What we tried first

A bisection led to `f08cfcd2`, which adds a call in 0.5.0's form. That call only moves the simulation's timing, but we took it for the thing to
change. Before the bisection we had guessed at the dispute for a lone vouch, the hold's clock and the receipts on disk, and after it at the
index's syncs. All were wrong. Ten minutes with the lane's log and each node's certificates showed the cause.

| Option | Result |
|---|---|
| No such call if the genesis is of protocol 6 | No change, since the simulation's is of protocol 3 |
| None before a handover, unless the node's own lock is of an old protocol (`b50252fa`) | The seed passed by luck, at 55.4 s, and a fork reopened: a restored quorum of 0.5.0 did not hear an upgraded witness that had moved. Undone, since P2 comes before P5 |
| Let the simulation's reader wait on the node as a stream does | Not tried: it changes a failing test, and a poller would still lag |
| **Check at once on slow disks** | 57.6 s, with the call as it was |

# Four ways in which a data source failed all shards

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: replaced

**Found by** two testers (models that wrote none of the code), on real nodes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A fetch aborted the source after 27 s, and another shard waited 63 s. So it did if the source opened slowly | The suspect ran again alone | A call that was twice the only one at work is blamed without that. After a slow opening it waits for the others first | `nor_does_one_that_comes_after_a_long_fetch`, `an_abort_costs_no_minute…` |
| Data that declared 9 GB had the source reopened 19 times | Its error looked like a leak | A shard whose call fails so in a new process too is a weak sign from then on | `data_that_no_process_has_room_for…` |
| A source that leaked a socket on each 404 rejected good blocks for ever | Only a process that had fetched something was replaced | Any other outcome will do | `a_source_that_leaks_on_each_miss…` |
| With releases of 0.5 s, the store grew without bound | One release at a time | Undone | `known_issue_a_slow_release…` |

The tests of the first three rows were seen to fail without the fixes.

**Cost.** A good block whose slow fetch twice meets a process that others have filled can be blamed.

**Left.** Behind a blocking client every call is at work, so the suspect still runs alone. Oversized data that answers 404 by the next process is never recognised, and held another shard for 135 s.

**Undone.** Up to 16 releases ran at once. A third tester gave them a lock in common with the fetches, which then starved, and 31 of 140 good blocks were rejected.

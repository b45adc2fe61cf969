# Good blocks were rejected when a later fetch was served first

**Found by** a tester (a model that wrote none of the code), on four real nodes with no fault.

| | How it showed | Cause | Outcome |
|---|---|---|---|
| 1 | A store serves in turn, 14 s each. One shard's request took 1.5 s longer to reach it, and fell behind four of another's. Its block was rejected at 50 s | [A new rule](turns-at-a-store.md) (`5826377f`) assumed that requests arrive in the order in which their fetches began | That rule is undone |
| 2 | On a shared line, a block that needs 9 s was rejected at 31 s, beside another shard's eight of 4 s. The build before that rule did the same | A block that was wanted later finished first, and `is_left_behind` takes that for proof that the shards share nothing | Open |

## The undoing

These are the stories, of 1,120, in which a good block is passed on. They run in log time, with 1 to 28 s for each request, and one block that comes 0 to 39 s after the other shard's backlog.

| Backlog, and the lone request's lag | 8, 2 s | 8, 4 s | 5, 2 s | 5, 4 s |
|---|---|---|---|---|
| With the rule | 56 | 173 | 81 | 139 |
| Without | 2 | 12 | 51 | 103 |

A margin for the lag would only move the boundary, and was not built. `so_it_does_if_its_request_is_slow_to_reach_the_store` sweeps stories of the first column that the rule got wrong.

**Cost.** A missing block that comes in the first 20 s of another shard's backlog of 25 s each was rejected within 55 s, and now waits up to 172 s again.
The test of that has joined `known_issue_another_shards_backlog_delays_no_rejection`, whose bound stays at 180 s.

## What is left

The row "Without" is older than the rule, and the tester saw one such case on the earlier build too. I take it for the cause of 2, but have not traced it.
Without `is_left_behind`, other shards' successes would keep a hanging shard's blocks waiting, so it has no sure mend. None was tried.

| Expected failure | Bound |
|---|---|
| `a_request_that_a_later_one_overtakes…` | 30 of 800 stories |
| `so_does_a_block_that_smaller_ones…` | 9 of 40 |

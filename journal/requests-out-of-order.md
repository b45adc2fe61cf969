# Good blocks were rejected when a later fetch was served first

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: replaced

**Found by** a tester (a model that wrote none of the code), on four real nodes with no fault.

| | How it showed | Cause | Outcome |
|---|---|---|---|
| 1 | A store serves in turn, 14 s each. One shard's request took 1.5 s longer to reach it, and fell behind four of another's. Its block was rejected at 50 s | [A new rule](turns-at-a-store.md) (`5826377f`) assumed that requests arrive in the order in which their fetches began | That rule is undone |
| 2 | On a shared line, a block that needs 9 s was rejected at 31 s, beside another shard's eight of 4 s. The build before that rule did the same | A block that was wanted later finished first, and `is_left_behind` took that for proof that the shards share nothing | Open. Deleting that rule cost as much as it gained, and is undone |

## The undoing

These are the stories, of 1,120, in which a good block is passed on. They run in log time, with 1 to 28 s for each request, and one block that comes 0 to 39 s after the other shard's backlog.

| Backlog, and the lone request's lag | 8, 2 s | 8, 4 s | 5, 2 s | 5, 4 s |
|---|---|---|---|---|
| With the rule | 56 | 173 | 81 | 139 |
| Without | 2 | 12 | 51 | 103 |

A margin for the lag would only move the boundary, and was not built. `so_it_does_if_its_request_is_slow_to_reach_the_store` sweeps stories of the first column that the rule got wrong.

**Cost.** A missing block that comes in the first 20 s of another shard's backlog of 25 s each was rejected within 55 s, and now waits up to 172 s again.
Its test has joined `known_issue_another_shards_backlog_delays_no_rejection`, whose bound stays at 180 s.

## The deletion, which is undone

The rule let a block that another shard's had overtaken go without its turn, and with 110% of a share. I had expected that a hanging shard's blocks would be late without it. On a store that keeps up, they are not.

| In log time | With the rule | With its waiver only from 50 s | Without it |
|---|---|---|---|
| Wrong stories of 280, with a block of 2.25 times the size | 54 | 23 | 10 |
| Wrong stories of 800, with a lag of 2 s behind five blocks | 30 | 23 | 13 |
| A missing block among 40 shards, on a store of 1 to 28 s | 51 to 55 s | 51 to 60 s | 51 to 59 s |
| One beside a stream, on a store of 1 to 22 s | 31 s | 32 to 51 s | 32 to 53 s |
| One beside a block every 6 s, on a store that serves in turn at 12, 16 and 22 s | 49, 73, 109 s | 51, 73, 109 s | 94, 120, 193 s |

**Cost.** It is the last two rows. We first took the last column (`0e8441e1`), since a wrong verdict is worse than a late one.

**Tests.** Without the rule, both of the tester's cases had no pass on real nodes, in one run each and in a second tester's runs. With it back, the second case is open again.

## What else the deletion cost

**Found by** a tester (a model that wrote none of the code), on four real nodes. A missing block's store answered 504 after 6 to 15 s, while other shards kept fetching for 4 to 10 s each.
The block had no verdict when the three runs were stopped, at 183 to 243 s. With the rule it took 31 s. Good blocks behind several such blocks had waited up to 181 s, and took 2 to 7 s with the rule.

| In log time, beside two shards that fetch for ten minutes | With the rule | Without it |
|---|---|---|
| One missing block, in 15 stories | Under 60 s | Up to 300 s |
| Stories of 50, with 1 to 8 missing blocks and then 10 good ones, in which a block waits 300 s or more | 15 | 38, up to 619 s |
| Stories of 48, with those 18 blocks in one burst, in which a good block is rejected | 0 | 13 |

So the deletion did not only delay. Only B7 ended the longest waits: the ledger rejects a block as `unchecked` after five minutes without an answer, and a good one that has had no place goes the same way. No run on real nodes lasted that long.

**Cause,** from the code. Each failed try has had under 200% of another shard's share, so `Need::note_error` takes it as cut short. That drops its shares and puts it at the back of the queue, where the others' successes renew its time and clear its errors.
Its shard also counts as swamped and has one place, for which `Stock::begin` puts such blocks first.

**Outcome.** The rule is back, since a missing block that starves its shard's good ones is as bad as the second case, and more ordinary.
`a_missing_block_whose_tries_time_out…` and `good_blocks_behind_such_missing_ones…` are the first and last rows, and both stories go wrong without the rule. Real nodes were not run again after the undoing.

## What is left

The wrong stories with the rule are `known_issue_so_does_a_larger_block…` (54) and `known_issue_a_request_that_a_later_one_overtakes…` (30), with those counts as bounds. The stream that overloads its store is bounded at 120 s.
The middle row above shows that the rule does not prevent every such loop: `known_issue_missing_blocks_that_time_out…` waits up to 468 s, and is bounded at 480 s. I have not traced it, and none of its 50 stories rejected a good block.

Left to try: limit how often other fetches can excuse one block's failed tries, and give a block that has had no try the place before one that has failed repeatedly. The rule might then be deleted.

The tester also saw a good block rejected in some runs after a crash of the source had reordered its requests, on the earlier build too. Four such runs had no rejection while the rule was deleted. That lead has no test.

# A height that outlasted its term

Date: 2027-01-10 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes, in 3 of 3 runs.

**How it showed.** Each of 80 chains had 512 blocks waiting behind one whose data never came. All 41,000 lapsed in one
height, and the log stood for minutes. Every leader met the same height again.

**Cause.** Each lapse walked the whole table of lapsed blocks, to see whether it was full. That is about 10^9 steps.

## The fix for the kind

A test now fills every capped table, ends all blocks in one height, and allows 24 looks for each row. `steps.rs` counts
them. Reading for the same mistake found five more walks that ran once for each block or seat.

| Walk | Ran for each | Now |
|---|---|---|
| The lapsed blocks' sizes | Lapse | Once, at the end of the height |
| The owed readings | Lapse and rejection | Once, against the height's two sorted lists |
| All open blocks, to see whether a validator has a dispute open | Held objection, at every height | A count by opener |
| All open blocks, to see whether a dispute is alone | Wait that was worked out | An index of the disputes |
| All open blocks, to see whether the network is calm | Bad block with a plain vouch | Until the height has once found it busy |
| All open and lapsed blocks | Retired key | Once for a handover |

The tester proposed running sizes and an index by age. Trimming once needs no more state, and it mends a second fault. A
table that was trimmed in mid-height lost each chain's first block, so none of that chain could come back. Among blocks that lapsed
together, the latest slots now go first.

We did not drop a lapsed block once the head has passed it. Sent again it gets an orphan's verdict, which is better than
a 422, and old entries now cost nothing.

## The state did not fit a snapshot

With 2,000 validators and 32 parked blocks in each of 1,024 shards, the test's ledger took 193 MB. A snapshot could have
32 MiB. With 512 waiting in each, the test gave up at 200,000 blocks.

| Option | Outcome |
|---|---|
| Divide each shard's caps by the number of shards | Not built. One busy chain among many idle ones would lose its room |
| A count for all shards, for each table | Not built. An open block takes 1 to 7 kB, by the number of validators |
| **One budget in bytes, and an even share once it is used up (E9)** | Chosen. It is one rule for open, parked and waiting blocks |

The used slots of 1,024 shards can take 15 MB by themselves, so no useful budget fitted in 32 MiB. The limit is now 64 MiB.
The table of lapsed blocks has 65,536 rows, so that it holds all that the budget lets wait.

`Outbox::due` put all due entries into one message, which passes the link's limit from about 4,000. It now gives 1,024,
which is all that a leader keeps from one peer.

## What it costs, and what is left

A node that fetches or serves snapshots may hold twice the memory for them. A shard over its share gets 503 while the budget is used up.

The budget stops new blocks, and refuses no answer. So liars who put plain reports on thousands of open blocks can still
take the state past the limit, until those blocks end. By arithmetic a third of 900 needs about 2,000 blocks for that.
The test leaves out the tables of motions and offences, and does not count the planner's work.

## Tests

The four tests of `room/tests.rs` failed on the old logic, as did `all_that_is_due_goes_in_messages_that_a_leader_takes_whole`.

The host was too crowded to log 41,000 blocks within five minutes, so the tester's script failed in its set-up. With 19,285
blocks in 40 shards, and with 11,684 in 80, the log did not stand at the lapse. The old program cost only about 10 s at the larger of
those sizes, so this is weak evidence.

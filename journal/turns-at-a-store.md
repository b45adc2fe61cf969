# A wait behind the node's other fetches counted as the block's time

Date: 2027-01-09 · Kind: decision · Crate: execution · Status: replaced

**Found by** sweeps in log time, and by testers (models that wrote none of the code). [Scouts](scouts-for-swamped-stores.md) had failed to mend it.

**How it showed.** Good blocks were rejected on a store whose requests slow each other, behind a blocking client, and behind a fetch that hung under a lock.

**Cause.** Every try was ended after 30 s, which threw away its place in the store's queue, and those 30 s counted as the block's. The ledger also gave up a block that had waited five minutes for its turn.

**Fix.** Only a success excuses anything, and an excused try goes on (`turn.rs`). That needs no fetch to stop, so it holds for blocking clients.

- A block's 30 s begin anew when a fetch ahead of it is served. It must also have had twice the share of the line that a served one needed.
- The first of a burst goes alone, so that there is such a success.
- In a silence, only the oldest block is passed on at once. The others get 10 s after its fetch has been ended (`jam.rs`). Reopening a jammed source no longer resets their tries.
- A shard falls back to one place if the source's own time limit cuts its tries short.
- In the ledger, accepting a late block renews B7 for those behind it.

The longest wait in seconds, in log time with the real ledger and planner. X is a good block that was passed on.

| Store | Load | Before | After |
|---|---|---|---|
| In turn, 15 s each | Burst of 12; of 40 | X; X | 151; 481 |
| Shared line, 5 s each | Burst of 24; three shards | 191; X | 114; 156 |
| Shared line, 10 s each | Burst of 12 | X | 118 |
| Five requests a second | 40 shards | X | 63 |
| Takes 8 s, then silent | Burst of 12; among 100 validators | 104; 54 | 58; 74 |
| Takes 22 s | Burst of 4; 40 shards | 25; 24 | 45; 24 |
| Hangs | Burst of 4; 40 shards | 33; 51 | 52; 57 |
| Hangs | Burst of 12, a third of 100 down | 73 | 86 |
| Takes 20 s, then silent, behind a source with its own 30 s limit | 40 shards | 51 | 272 |

**Cost.** Of 1,090 stories, some of which coincide, 115 went from wrong to right and 13 from late to in time. 15 became late, all of them missing blocks on a store that fell silent. One became wrong: 40 blocks of uneven sizes on a shared line, behind a source with its own limit. 174 stay wrong. The last change, a cap of 30 s on a share, came after this sweep.

**What failed.**

| Try | Result |
|---|---|
| Two places until the store has answered | 40 shards on a store that hangs took 65 s |
| A served fetch's share as its time divided by the crowd at its end | X for 24 blocks at 5 s each, since a crowd joins just before a success |
| No share is owed if a larger crowd took no longer | X among 100 validators, and a silent store still took 80 s |
| A tenth more than the share, for every block near its minute's end | X at 6 s each, since the log's clock is coarse. It now applies only to fetches of 12 s or more |
| Other shards' successes excuse a shard that has had none | A hanging shard took 83 s |

**Why no rule gets all.** Suppose that 40 shards each begin to send a block every 6 s, and nothing is answered for a minute. To keep the minute on a store that takes 29 s, every fetch must begin within 31 s, so 190 are under way by then.
One request has thus had at most 31 s alone, and that only if all other shards waited for it. If they do not, since slow data may delay no other shard, it has had under 2 s of a shared line. So a line that needs 2 s for each looks like one that is cut, and one of the two gets a wrong or a late verdict.
0.5.0 kept the minute for missing blocks, so the node passes. That argument does not cover all that is left: this rule already fails at 1 s each there, and at 15 s each for one shard's usual pace.

**Tests.** In `crates/execution/src/data/tests.rs` and `tests/blocking.rs`, ten failed without the fix: the six that had been expected to fail, and `a_fetch_that_hangs_under_a_lock…`, `nor_does_a_source_with_a_time_limit…`, `the_ledger_waits_for_a_backlog…` and `a_store_that_falls_silent_within_a_burst…`.
The test of the lock replaces one that asked only for the time at which it is found. Three tests that counted on four places for a burst now expect one.

## What it caused

A tester (a model that wrote none of the code) found the first, second and last on real nodes. The third showed in `so_they_do_on_a_very_slow_one_that_falls_silent`, after unrelated changes.

| How it showed | Cause | Fix | Test, which failed without it |
|---|---|---|---|
| After an outage of 45 s, good blocks were rejected | Excuses run on log time, so a broken try was never made anew | A try during which the log has stood still for 6 s ends at 30 s, as before (`timer.rs`) | `tries_that_an_outage_may_have_broken…` |
| A quick shard undid the excuse of another's queue | Any later success counted as overtaking | Only the shard's own does | `a_quick_shard_does_not_show…` |
| A slow store's outage cost 98 s | Blocks waited for the share of a fetch that had been nearly alone | [Undone](#silence-is-no-evidence) | That test, now expected to fail |
| A missing block took 119 s beside another shard's slow backlog | Blocks that still waited for a place counted as ahead of it | Another shard's request renews its time only if it began no later than its own try | None, since it is [undone](requests-out-of-order.md) |

The table above was measured before these.

The last fix took the tester's story from 121 s to 51 s in log time. Of 3,240 stories with two shards, 74 went from late to in time, none from right to wrong, and none from in time to late.
384 of the 648 with a missing block stay late. Where the backlog was asked for first, the node sees the same as at a common store that serves in turn, where a pass would be wrong (`known_issue_another_shards_backlog_delays…`).
1,045 of the other 2,592 are wrong with and without it, all on shared lines.

The tester's case then took 50 s on real nodes.

## Silence is no evidence

At an age of 50 s, 30 s of silence had sufficed for blocks that came one by one, with no share of their line. A tester (a model that wrote none of the code) then sent a block every 3 s over a line that needs 8 s for each, beside a quick shard.
With no fault, 34 of 60 good blocks were rejected. The growing crowd leaves 30 s between two successes, and two passes then make the store count as down.

That rule is undone, since a right verdict comes before a timely one. Of 18 such stories in log time, six were wrong with it and one is without (`nor_that_another_has_had_its_share…`, `known_issue_nor_of_a_line_that_needs_10_s…`). I have not traced that one.
The cost is that the slow store's outage takes 98 s again.

# Stale positions passed after a continuation

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code). Two clones of one `Client` paged two shards. After a continuation one read again from the anchor, and the other then missed two verdicts without an error. So did
a reader that failed over with `Client::at`.

**Cause.** The first fix kept one tag for all clones, that of the last page, and `at` dropped it. A position is a bare number in 0.5.0's signatures.

| Option | Outcome |
|---|---|
| A type for positions | Exact, but programs that pass numbers gain nothing |
| A tag for each clone, or for each shard | A program that clones for each request loses it, and two readers of one client still share it |
| The furthest `next` of each history, shared by all; a request names every history that reached its `from` | Taken. No stale position passes, and a continuation that lost nothing is not noticed |

**Cost.** The client goes on refusing the numbers that were given up, so a reader needs a new `Client` after a 410. A page of 0.5.0 has no tag, and is named as `none`.

**Ids of 0.5.0.** They were taken for the last history that began at a height of protocol 5. But 0.6.0 can go on from such a backup too, and an old id then skipped. A new
anchor's salt now begins with `tagged`. A key of its own would have made 0.5.0 refuse the genesis file. The 410 also gives `resume`, since a stream had no id for the anchor.

**Open.** A pager that sends no header, or an id from before a continuation that 0.5.0 itself made, is byte for byte a request of the new history's readers. Refusing those would stop every
pager of 0.5.0 for good (`known_issue_a_position_that_names_no_history_skips_nothing`).

**Tests.** Three in `crates/follower/tests/follower/positions.rs` failed first: `no_reader_s_restart_or_failover…`, `an_id_of_0_5_0_is_not_taken…` and `a_refusal_says_where_to_read_again`.

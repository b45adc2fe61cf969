# Restoring the checks of the fourth review

Date: 2027-01-09 · Kind: review · Crate: ci · Status: stands

[The review](fourth-review-of-the-checks-for-0.6.0.md) named six looser checks. The first three stay expected failures, since only a new fix would restore them in full.

| | Change | Result |
|---|---|---|
| 1 | The slow store that falls silent is bounded by 98 s | Fails as expected |
| 2 | The slow release asks for 16 again, and for at least one as its bound | Fails as expected, with one |
| 3 | None. Its bound was exact | |
| 4 | The source that hangs is tried with nodes that first see the log before the block, and 0.5, 10 and 24.5 s after it | Passes within 110 heights. Later starts **fail** |
| 5 | `known_issue_so_it_is_on_a_node_that_caught_up…` is back, with its row | Fails as expected |
| 6 | Protocol 5's 144 stories are pinned at 20 sure ones, 128 mistaken benchings and 322 uncertain ones. The old story is back as an expected failure, with its row | Passes, and fails as expected |

## Nodes that start after the block

The review's own case was not late. These are the heights of 0.5 s that 67 of 100 validators need to reject a block whose source hangs.

| They start after | 0.5 s | 10 s | 20 s | 25 s | 30 s | 40 s | 45 s |
|---|---|---|---|---|---|---|---|
| If they hurry, as before `4a24177f` | 81 | 81 | 101 | 101 | 101 | 101 | 151 |
| Today | 81 | 81 | 101 | 111 | 121 | 141 | 151 |

So [that fix](time-that-a-node-missed.md) costs up to 20 s, for starts at 25 to 40 s. It stays. Such a node cannot tell a store that hangs from one that needs 18 s, and hurrying there had five of six good blocks rejected.
`known_issue_so_it_is_if_the_others_start…` has a bound of 150 heights.

## Tests that showed less than they said

| Test | Now |
|---|---|
| `a_quick_shard_does_not_show…`, `a_good_block_behind_another_shards_backlog…` | No wait may be longer than the store needs for all the blocks |
| `a_pager_of_0_5_0_reads_all…` | It compares each page's verdicts and `next` |
| `known_issue_a_leaver_releases_its_data` | It gives the leaver a minute of real time, and first shows that a seated validator releases in that time |
| `KNOWN_ISSUES` of `mishaps.py` | Each names its complaint, and any other fails the check |
| `known_issue_so_it_does_after_a_wait_at_the_door` | Unchanged. It still does not run the door |

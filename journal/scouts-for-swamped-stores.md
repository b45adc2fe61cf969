# A swamped store looked like one that hangs, and the reverse

Date: 2027-01-09 · Kind: decision · Crate: execution · Status: undone

The fix below was [undone](#why-it-was-undone). [Turns at a store](turns-at-a-store.md) has the one that stayed.

**Found by** a sweep of stores in log time, and by a tester (a model that wrote none of the code) on real nodes.

**How it showed.** Where requests share a line and each needs 7 s of it, a burst of 12 good blocks was rejected. A store that served four of 12 and then went silent had the rest rejected after 100 s, against 33 s on 0.5.0.

**Cause.** When a crowd of fetches timed out, the node guessed the reason from the past. Any earlier success meant swamping, and none meant an outage.

**Fix.** It makes the experiment. One fetch, the scout, goes on while the shard's others wait. If it succeeds, their tries do not count, and the shard gets only as many places as its store can serve.
If it fails after 8 to 11 s of the store's whole time, the validator passes on all. A fetch that has had that share anyway needs no scout.
To leave time for that, a line that has stood for 10 s lets all its blocks in. Those who are asked after most of a block's first validators have passed try for only 3 s.

The longest wait in seconds, in log time with the real ledger and planner. X is a pass on a good block. "After" includes [the planner's fix](door-shut-by-waits-for-data.md).

| Store | Load | Before | After |
|---|---|---|---|
| Takes 29 s | Burst of 24 | 72 | 42 |
| Hangs | Burst of 4 | 33 | 44 |
| Hangs | Burst of 24 | 69 | 53 |
| Hangs | A block every 6 s | 51 | 31 |
| Hangs | 40 shards | 66 | 53 |
| Hangs | Burst of 12, 100 validators | 72 | 52 |
| Hangs | The same, a third down | 73 | 80 |
| Takes 3 s, then silent | Burst of 12 | 86 | 55 |
| Takes 20 s, then silent | A block every 6 s | 45 | 59 |
| Takes 20 s, then silent | 40 shards | 59 | 60 |
| Shared line, 5 s each | Burst of 12 | 59 | 101 |
| Shared line, 7 s each | Burst of 12 | X | 125 |
| In turn, 15 s each | Burst of 12 | X | 181 |
| Three requests a second | 40 shards for 3 minutes | Not run | 254 |

On four real nodes, the tester's silent store had its blocks rejected after 52 s. A burst of 20 on a shared line of 7 s each was accepted whole within 210 s.
With 38 of 40 shards at 22 s, all 1,520 blocks were accepted within 30 s. With those hanging, all were rejected within 54 s. The last three are one run each.

**What failed.**

| Try | Result |
|---|---|
| A scout of a fixed 20 s, beside younger fetches | X at 5 s each, which had worked. The door spreads a burst, so the scout was never alone. Its time is now its share |
| The same among 100 validators | 98 s on a store that hangs, since those who were asked next scouted again |
| A share, but 22 s at most | X for 40 blocks at 3 s each, until 8 s of share were a floor |
| A new scout whenever the last one's block was decided | 65 s, since others' passes end it a moment before it fails |
| Each shard judged by itself | X for 40 shards on one store. Over 64 fetches now always call for a scout, which stays out for a minute while two shards show swamping |

**Tests.** Six in `crates/execution/src/data/tests.rs` passed only with it, and are now expected to fail: `every_burst_on_any_store…`, `so_is_a_burst_of_over_two…`, `nor_does_one_that_needs_over_20_s…`, `a_store_that_falls_silent…`, `those_who_are_asked_after…` and `forty_shards_that_overload…`.

**Cost.** The rows that rose. A shard's new blocks wait up to 22 s while its scout is out. A store that is swamped loses 30 s of work, again a minute later, and then every three minutes.

**Left even with it.**

- A store that may take 29 s needs 30 s for the whole crowd, and a missing block must be passed on by about 55 s. So a scout cannot have over 25 s, and some slow line will always look like one that hangs. Here that is a shared line on which one request takes over 8 s. Such a store cannot keep up with a block every 6 s.
- The door does not know of stores. A backlog that waits in the ledger for five minutes is rejected as `unchecked`.
- With a third down, stand-ins are asked after 20 to 40 s, and then need their own 30 s.

## Why it was undone

A second tester (a model that wrote none of the code) found four bugs that it had caused, on four real nodes. Two reject good blocks in plain use, which is worse than what it mended.

| Story | Before | With scouts | Undone | Cause |
|---|---|---|---|---|
| One download hangs, and 14 blocks follow on a shared line of 0.7 s each | None rejected | All rejected | None, in two runs | For 40 s after a silence there was no limit and no scout |
| A blocking client fetches 20 blocks on a shared line of 1.2 s each | 0 to 1 rejected in three runs (14 on 0.5.0) | All rejected | 0, 1 and 4 | By reading: blocked fetches cannot be cancelled, so the scout was never alone |
| A block hangs after a stall has ended | 31 s | 91 s | 31 s | The stall's end looked like swamping, so the next scout stayed out for a minute |
| A store takes 13 s, and stalls once for 22 s | Three rejected | Up to 113 s | Three rejected | The number of places was rounded down, and could not rise from one |

The sweeps had missed them. Every simulated fetch could be cancelled, and no simulated store ever recovered. The second row has no small remedy, since the experiment needs the other fetches to stop.
What is left of it has the test `a_blocking_client_loses_none…`, which is expected to fail. The last row's rejections have no test.

[The patch](scouts-for-swamped-stores.patch) puts the scouts back. The [one instance of a source](one-instance-of-a-source.md) and the planner's fix stay.

That tester also found that an outage behind a blocking client reopens the source at 35 s, which begins all tries anew. Rejections took up to 88 s with the scouts, and 59.9 and 60.1 s in two runs without.
In log time they take 61 s (`an_outage_behind_a_blocking_client…`), and under 60 s if lost tries count. That is no fix, since good blocks that waited behind a stuck lock would lose their tries too.

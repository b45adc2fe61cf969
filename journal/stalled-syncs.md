# One stalled sync stretched every timeout by three times its length

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on `35b2179`.

**How it showed.** One node of four was paused for 50 s inside `fdatasync`, and then the leader died. Three healthy nodes took 160 s for a block.

**Cause.** The expected length of a sync rose at once to any measured one, and fell only with further syncs. Timeouts add three times that. A node that waits for a dead leader syncs nothing, so the figure never fell.

**Fix.** One slow sync counts as 2 s at most, which is the slowest that the envelope has. Each further one may double the figure, up to 5 s. Nothing changes for syncs of up to 2 s.

We looked at every other measured time:

| Estimate | Before | Now |
|---|---|---|
| The rest after writing old verdicts | Four times the write, without bound | At most 40 s |
| The stretch from terms without a leader | Up to 30 s, reached after about three hours of waiting for a lost history | Up to 5 s. Only leaders that prove late stretch it further |
| The last view led; round trips; the pause between fetches | At most 10 s, 10 s and 8 s | The same |

We did not let the figure fall with time, as the tester suggested. A slow disk is not synced during an outage either, and its first views afterwards would time out.

**Wrong guess.** Our first test passed without the fix, since the simulated stall ended with its fault, after 1 s.

**Tests.** `one_stalled_sync_does_not_make_a_quorum_wait_long_for_a_dead_leader` in `crates/faultsim`, and `hours_without_a_leader_leave_a_wait_of_seconds` in `crates/ordering`. Both failed before the fix. The bound on the rest has no test.

**Cost.** Where every sync takes over about 10 s, terms now fail until the stretch has grown.

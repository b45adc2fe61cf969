# A lane that was busy for 12 s let lying backers keep their stake

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**Found by** a model's reading of the dispute's waits against those of a lane.

**How it showed.** Liars are part of a dispute's quorum, so slashing them takes the last honest reports. If those lanes were busy or restarting for over 12 s, the dispute closed without them. The bad block was rejected, and its backers only benched.

**Cause.** The wait for a slash ended 12 s after the quorum, or once the missing were unheard for 12 s, however much of the block's minute was left. A bench counted as a sanction, so the longer wait for a first one did not apply.

**Fix.** While no party is slashed, a dispute waits for those heard in the last 28 s, until its block is 40 s old. Both limits were there already, for other waits.

| Option | Why not |
|---|---|
| Wait for everyone until then | With a third down for good, every bad block would take 40 s |
| The same wait for a further party | A third that looks alive could draw out many more disputes, which have cost a liar its stake already |

**Tests.** `a_lane_that_is_busy_or_restarting_for_20_s_still_gets_lying_backers_slashed` and `a_first_slash_is_awaited_until…`.

**Cost.** Disputes that open just after a third has died wait for it. Simulated at 900 validators, on four seeds each:

| Longest wait | Before | After |
|---|---|---|
| `third-down` | 17.1 s | 30.0 s |
| `peak-failure`, `chaos`, `mixed`, `storm-40` | 24.5, 30.6, 5.6, 25.5 s | The same |

No more blocks were punished in those runs, since none has such a lane. It is a change of the ledger, in protocol 4.

A validator that is unheard for longer counts as down, and so does one that was idle for 28 s before the dispute and does not answer in 7.5 s. The minute leaves no room to wait for all who might return.

# The stories of seeds 40020641 and 40021034

Date: 2027-01-09 · Kind: bug · Crate: faultsim · Status: stands

Both [failed in 0.5.0](last-sweep-0.5.0.md), and later passed only because timing had changed. A reviewer traced them.

## 40020641: the check was wrong

It held every step of a run to the 3.5 s that an outage may count. But a gap of 3.55 s is no outage on those links, and rightly counts in full.

| Step | Before | Now |
|---|---|---|
| Across the planned outage | 3.5 s | 3.5 s |
| Any other | 3.5 s | The time between the two headers' first votes, with 50 ms and 1% for error, plus 0.9 s of catching up |

For a usual height that is about 1.4 s, so the check is stricter. `a_gap_that_is_too_short_for_an_outage…` pauses two of five for 2.4 to 3.9 s.
Three of its 16 runs have a step of 3.6 to 3.84 s, which the old check refused. All 25 seeds with an outage among the first 800 pass.

## 40021034: a refused proposal costs a view's timeout

The trick `Whisper` shows a liar's answers only to one voter's canvass, where exactly a quorum votes and one of those objects falsely.

| Delay each way | The block's wait, in six seeds | Longest standstill |
|---|---|---|
| 20 ms | 26 to 38 s | 1.1 s |
| 400 ms | 42 to 53 s | 9.4 s |
| 1.2 s | 61 to 82 s | 22 s |

The block was accepted in all 18. [The fix](a-refused-proposal.md) has its own entry.

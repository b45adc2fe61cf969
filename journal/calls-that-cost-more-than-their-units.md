# Calls of a millisecond made a good block endless

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: replaced

**Found by** the check `chain-faults`, on a host that was starved of CPU. It rejected a good block in the case `fuel other-threads-panic`.

**How it showed.** On two cores beside ten busy loops it failed in 2 of 2 runs, with and without backtraces. The first node made 4,256 and 5,898 calls of `fuel`, and passed on nothing.

**Cause.** Calls are sized to a sixteenth of a slice, which is about 1 ms, by the last slice's time. That time includes what each call costs by itself.
Once that alone fills the sixteenth, each slice gets fewer units than the last, down to one a call. There `fuel` starts a thread, and I infer that crowded cores made this dear enough.
It needs no starved host, though. The table has readings of a block of 0.8 s on a virtual clock, with even / uneven units.

| A call's own cost | 0.1 ms | 0.5 ms | 0.8 ms | 1 ms | 2 ms | 5 ms |
|---|---|---|---|---|---|---|
| Before | 0.88 / 0.90 | 1.5 / 1.7 | 4.1 / 4.9 | `timeout` | `timeout` | `timeout` |
| After | 0.88 / 0.90 | 1.1 / 1.1 | 1.1 / 1.2 | 1.1 / 1.2 | 1.1 / 1.4 | 1.7 / 2.1 |

I had first suspected that the watch for sleep miscounted short-lived threads. The node's log showed no such pass.

**Fix.** A call may take four times as long as the quickest of the latest slice that ran unit by unit. Nothing is subtracted, so no block can read shorter than it ran.
Sizing by the time of `advance` alone would have left a dear `advance`, and was not built.

**Test.** `what_each_call_costs_does_not_make_a_good_block_endless` sweeps costs of up to 2 ms. The old readings break its bound from 0.4 ms on. The starved case then passed in 3 of 3 runs, once beside 20 loops.

**Cost.** Units of over 0.2 ms now run four to a call, so their slices have fewer chunks in which to find noise.

**Left.** The calls' own time still counts as the block's, which the manual now says. `check-executor` does not time `state` or `fuel`.

## After a block with cheap calls

A tester (a model that wrote none of the code) showed that the fix is incomplete for even units, on three of three real networks. A block of 0.5 s with calls of 1.05 ms was rejected after one whose calls cost nothing.
Even units carry the quickest call from block to block, and only a slice that runs unit by unit measures it anew. Calls that cost just under a sixteenth of a slice shrink to almost no work, but never to one unit.

On the virtual clock, a block of 0.8 s then reads as over 2 s with calls of 0.65 to 1.25 ms. Up to 1 ms, the readings are about those of the row "Before", so the fix stays.
No mend was tried: the manual asks for calls of microseconds, and a change to the stopwatch could not have had another tester before the release. `known_issue_nor_does_it_after_a_block_with_cheap_calls` bounds it at 13 of 41 costs.

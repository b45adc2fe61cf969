# Twenty validators on lines of 500 kbit/s

Date: 2027-01-07 · Kind: bug · Crate: link · Status: stands

**Found by** the fault simulation, in `known_issue_with_lines_of_half_that_rate`. **Open.** The log stands still for 90 s, and a block waits 115 s.

**The line could carry the work.** The load is about 35 entries a second, or 4 kB. A leader sends its batch to five relays and each of those to three peers, one after the other. So a height's bytes take 8 × 4 ÷ 62.5 of its time, about half.
With 1.3 s of round trips a height would take under 3 s, and a block well under a minute.

**Cause.** A trace of every message and queue showed a collapse.

1. The queues hold 5 s, so no burst is cut off, and no [sounding](thin-line-stalls.md) finds the line thin.
2. Round trips are long, so each proposal is sent twice. That fills the leader's line, and heights take 4 to 6 s.
3. Batches grow with the heights, to 400 entries or more. Ten copies of one are 7 s of the line, so its term fails, and the next leader holds more.
4. Everyone then sends all their entries to each new leader, whose inward queue is full as well.

I forced each remedy on, to see what a mend would have to find out.

| Forced, for the whole run | The late block that the check names |
|---|---|
| Nothing | 115 s |
| One copy | 113 s |
| One copy of any batch over 8 kB | 123 s |
| At most 150 entries | 67 s |
| One copy and at most 72 entries, as on a line that is known to be thin | 60.4 s, but before the lines were thin |
| One copy and at most 150 entries | None |

So the line does carry the work, given both remedies. But no fixed limit will do, since a small network with many shards needs 500 entries in a slow height.

**Not tried.** A sounding could time its echoes: on such a line those of the burst's tail come 250 ms after its front's, from the same peer. Jitter would then make some wide lines look thin.

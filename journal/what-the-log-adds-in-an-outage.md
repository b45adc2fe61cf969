# What the log adds when machines die and return

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: stands

## The question

[On 103 machines](the-target-on-machines.md) `large-peak` took 52.7 / 19.7 s, and an earlier build on 114 took 32.0 / 17.0. The suspects were a quicker calm pace and the canvass. I split the recorded heights of the later run by time. Cells are rough means in milliseconds.

| Seconds | Pause | Changes of leader | To the first piece | To the vote | To the quorum | A loop runs / waits for a core, ms/s |
|---|---|---|---|---|---|---|
| 6 to 60, all up | 210 | 0 | 90 | 125 | 80 | 65 / 75 |
| 66 to 96, 235 down, short terms | 45 | 250 | 100 | 305 | 170 | 105 / 145 |
| 96 to 126, 235 down | 205 | 0 | 100 | 330 | 210 | 120 / 165 |
| 126 to 150, they return empty | 265 | 135 | 125 | 405 | 320 | 110 / 230 |

**Both suspects were wrong.** The bytes show no canvass in the outage, and a round then took about as long as the slowest pace, so no pace applied.

| What it did add | How much | Remedy |
|---|---|---|
| Two terms failed at the crash | 3.4 s, once | None |
| Batches twice as large, on loops that are short of cores | 200 ms a height | Less CPU for each entry |
| [Short terms](short-terms.md) kept switching off, so that about half had two heights | The skip list took 28 s for 17 | The planner's. The likely cause is that a longer height's batch counted as a full log |
| The leader builds its batch only after the notarization | About 200 ms a height | Not built: checking signatures as entries come might save 50 of those |
| The returning fetched each batch since the last snapshot | A median of 10 s until they had caught up, and 200 MB/s in all | None |
| Leaders took old gaps for loss | See below | The link ignores them |

## Old gaps

After a heal or a restart, the first datagram from each peer follows a gap. A leader hears from everyone, so it saw heavy loss and cut its proposals into the smallest pieces.
On 900 processes such seconds had 18,000 to 27,000 pieces where the others had 7,000. The link now samples only peers that it has heard in the last 2 s. The test is `what_was_lost_in_an_outage_does_not_make_the_network_look_lossy_later`. Its gain in waits was not measured.
The next run of `chaos` still had 30,000 pieces a second for 3 s after its heal, so that is not the only cause of such bursts.

## Weighed, and not built

| Option | Why not |
|---|---|
| Voters end a short term together with their notarize votes | It saves two hops, but a lying next leader could then end the term before the honest height is notarized |
| A leader starts no view that may not fit its term | Only 3 of about 300 proposals were lost in that run |
| Fewer questions at a start of all 900 | They send 4.3 million, and join 12 to 16 s after the restart. But the hold runs meanwhile, and verdicts came after 39 to 44 s, against a floor of 39 |

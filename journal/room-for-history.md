# History takes the room that is left

Date: 2027-01-08 · Kind: decision · Crate: link · Status: stands

Three faults were found by testers (models that wrote none of the code). All three lay mainly in how fast a node asks for pieces (`catch_up/flow.rs`).

## A fetch flooded its peers' uplinks

Four validators on uplinks of 5 Mbit/s with queues of 41 ms, while one fetches six hours of history. A flow saw a queue only above 50 ms, and otherwise asked for three times what arrived. One real run each:

| | Median wait | Longest | An uplink lost |
|---|---|---|---|
| Before | 51 s | 72 s | 39% |
| [Pacing](pacing.md) and priorities alone | 0.8 s | 7.1 s | 44% |
| With the flow below | 0.7 s | 3.3 s | 10% |

A sender's priorities do nothing for a receiver's downlink. So a flow now also takes 4 ms of standing delay for a queue if the round lost more than usual, and the node wakes every 10 ms to space its requests.
Before, a tick asked for 120 ms' worth at once. On a modelled line of 1 Mbit/s with a queue of 40 ms it is sent 1.2 times the history, where it was sent 3.4 times.

## One node of 900 stayed at height 21

Its log shows that it never chose a snapshot, and that one small step took it 20 s. It holds no more than that, so the mechanism is inferred, and I did not run the 900 again to see it.

A flow remembered the least round trip that it had ever seen, and took anything 50 ms above it for its own queue. On a busy host that holds for ever, so the rate could only fall, towards 2 pieces a second,
and each new flow began at that rate. Meanwhile the node kept its old goal for as long as pieces came at all, so it never saw the snapshot that would have saved the fetch.

Seconds for fifteen batches of 250 kB on a modelled line of 100 Mbit/s, when the delay each way changes after the start:

| Delay | Floor | Before | Now |
|---|---|---|---|
| 100 ms more | 8.9 | 41 | 10 |
| 700 ms more | 45 | 84 | 46 |
| Rising to 400 ms | 27 | 67 | 31 |
| Up and down | 15 | 39 | 18 |

A goal is now given up once it is 64 views old.

## Snapshot after snapshot

A node's downlink has 1.4 times what the log needs, about 0.5 Mbit/s, and it stops for 40 s. A run is right if the node then comes within 8 heights and stays there for 20 s, all within 80 s.

| Change, each on top of the last | Right runs |
|---|---|
| None, or pacing alone | 0 of 1 each |
| Only the batches that lack are fetched, where each lost proposal drew 128 kB. Old verdicts wait for batches. A first new flow | 1 of 9 |
| An early request for a repair draws a ping, and not a fragment. A stale goal is dropped | 3 of 5 |
| The flow slows at once as the delay grows, and halves until its queue drains | 4 of 6 |
| Serving history starts no sounding, and trains are no longer than needed | 5 of 6; all 6 were in step within 15 s |

I called it mended after the one right run of the second row. Counting the bytes by kind then showed a quarter of the line wasted on fragments that had been sent in vain, and a round trip that never fell below a second.
The flow had asked for a quarter, which was still more than the line had to spare, and had concluded that the queue was not its own.

Real runs take two minutes, so I gave the modelled line a stream of proposals. That should have come first. The share of proposals that overflow the queue, and the last row of the table above:

| Flow | Proposals cut | Up and down |
|---|---|---|
| Asks for down to a quarter, for four rounds | 40 to 92% | 20 s |
| Also cuts its rate while the queue overflows | 31 to 91% | 43 s |
| Scales by the delay, like a window | 3 to 84% | |
| That, and halves in each round that does not drain | 0 to 3% | 214 s |
| **That, but never under a tenth of the speed at which its first pieces came** | 0 to 3% | 18 s |

The first three rows had proposals take 70 or 85% of the line, and the last two 70 or 80%. At 85%, one of four cases of the fourth row still cut 43%.
Yielding to proposals and ignoring a wandering delay pull in opposite directions, and delay alone cannot tell them apart. The spacing of the first burst can: a flow at a tenth of the line's speed is not the cause.

A last short piece once made a lossy line of 512 kbit/s twice as slow. It crosses the line sooner than a full one, and so lowered the least round trip.

## What is left

In the run that was not right, the node fell behind again and needed a second snapshot. In the like runs that I traced, it had led a term. Entries are sent to a leader again after 0.7 s, which is less than its
full queue takes, so they fill its line, and the next proposals are lost. A line of 1.4 times the log's mean is too thin to lead on.

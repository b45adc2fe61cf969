# Most datagrams were not the log's

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: stands

## The problem

On 900 processes of one host, heights took 0.25 s in a calm and 1 to 4 s once a fifth had died and returned. On 48 machines, uplinks dropped 3.6 million datagrams.
I had every node write a line for each message and each of the link's controls, and ran `peak-failure` for 60 s with its crash moved to second 22. The host was shared with builds, so counts say more than times.

## The limit

A height needs five datagrams for each node: the proposal, two votes and two certificates. With tickets and entries that is about 13,000 a second for all. The network sent 115,000.

| Thousands in the first 10 s of load | Before | Most changes | All changes |
|---|---|---|---|
| Echoes | 525 | 91 | 31 |
| Marks | 464 | 476 | 315 |
| Marks in the next 10 s | 373 | 93 | 64 |
| Questions and answers of soundings | 79 | 9 | 0 |
| Prods | 14 | 9 | 4 |

The middle column lacks three of the changes below: the budget for broadcasts, reading the socket first, and relays. The last is from `realistic`, so its prods do not compare. In its next 10 s there were none.

| Thousands in the 10 s after 180 nodes returned | Before | Most changes |
|---|---|---|
| Echoes, direct and relayed | 980 | 205 |
| Pings and calls | 370 | 99 |
| Pieces | 136 | 18 |

Among the views of those two runs from second 42 to 60, the slowest notarization took 4.0 s and then 1.5 s. The changes were made together, and only the counts tell them apart.

## What each was

| Cause | Change |
|---|---|
| After a start, every pair exchanges questions and marks. Each was stamped and echoed, and drew a ping to prove its sender's run. Marks to the dead made every node search for all of them | Such messages, and a leader's broadcasts, are checked from a budget that only a large network exhausts. A run needs no proof for its first 16 datagrams |
| Each mark went twice within 32 s | Without loss, second copies take minutes |
| A relay's burst is cut to take 40 ms, and a burst of over 40 ms started a sounding. So every node sent a full train each minute, and its uplink dropped about 900 datagrams of it | Near 100 Mbit/s a burst must take 200 ms |
| A starved loop sends its train slowly, so much of it passes, and the rate rose above the line's. Some nodes then lost part of every burst | Such a train cannot raise the rate |
| The tick ran before the socket was read. A leader that had just sent 900 certificates prodded all 900 voters, with their votes in its buffer, and got them all again | The node reads first. Prods and showings of life also wait while votes flow |
| A node that had just started took gaps for loss, and cut proposals into 85,000 messages in place of 10,000. Liars could do the same to any leader | Loss counts only once two-fifths of the peers have shown some |
| Two certificates for everyone were two-thirds of a leader's bytes | Finalizations go through √n relays |

On 1,023 real nodes at three sites, the busiest second of any node in `large-calm` then took 17.9 Mbit/s, where it had taken 55. That run also had more cores and a mended harness.
A node that serves history to wiped peers still reaches 58 Mbit/s, with the lowest priority.

## Where a height's time goes now

These are medians in milliseconds after the proposal, on the shared host.

| | Half have it | Half have voted | Notarized | Final | Next proposal |
|---|---|---|---|---|---|
| Calm, 8 kB | 37 | 80 | 130 | 230 | 430, by the pace |
| A fifth down in a storm, 80 kB | 17, the first piece | 290 | 380 | 650 | 600 |
| While those return | 15, the first piece | 400 | 640 | 950 | 1,150, with short terms |

What is left is the voters' own work on a full host. An entry waits half a height for the next proposal, and is final a further 230 to 950 ms later.

## Tried or weighed, and left out

| Option | Result |
|---|---|
| Send finalizations only to nodes with clients | By argument: the others would look stranded after 3 s, and a first read would be 2 s old |
| Ask fewer peers at once after a start of all | That start takes 7.7 million questions and answers, where 3.2 would do. But the first finalization came 39.6 s after the restart, and the floor is 39: the hold hides the joining |
| Count only gaps within one message as loss | Sixteen nodes with 5% loss took too long to believe it |
| Second copies and direct proposals on slow networks | [Added later](long-paths.md) |
| Send short proposals as one piece, and delete the whole path | It would save about 70 lines, but the liars of three test rigs forge whole proposals in 25 places |

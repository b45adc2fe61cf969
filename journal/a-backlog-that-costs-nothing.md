# A backlog must not make heights dearer

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

## The problem

Fifty validators on four cores carried 191 tiny blocks a second. Offered twice that, they delivered 50. The guess in [the last entry](work-that-follows-capacity.md) was that waiting blocks are sent and checked again and again.
That was half right. A profile at 380 blocks a second gave 56% of the nodes' CPU to the loop, 35% to the API's threads and 9% to the lanes. Signatures were only 2.5%. The loop's largest items were look-ups of *vouches*, and not of waiting blocks.

The door had let in thousands of blocks. It counted on 15,900 vouches a height, where the cores carried about 5,000 a second. So heights took seconds, some terms failed with all their work, and verdicts came in lumps with 4 to 8 s between.
Three things grew with the backlog:

1. The open blocks, each of which costs every validator time at every height.
2. The blocks that nodes offered. An outbox sent a client's block to every leader for up to a minute, even after the client had gone, and the line sent it too.
3. The requests. A full shard's block got its 503 at once, so its client was back within a second.

## What was changed

**The door follows the log.** When a height that is not light takes over a second, the planner notes how many answers the log carried in a second, and later heights take only the blocks that need so many. A quick height can only raise that number.

**The line alone offers blocks.** The outbox keeps only a client's request. While the door is crowded, a node offers a leader its share of 1,280 blocks, and twice as many as a height has lately taken from it. So a node that holds the whole backlog can still fill the log.
Blocks get only the upper half of the uplink's share for offers, so they cannot hold up answers.

**Every 503 for lack of room is held for 2 s.** A node has 768 connections, so that bounds its requests whatever clients do.

## The figures

**The goal of nine-tenths is met in four of six runs, so K69 stays.** All are release builds on an idle virtual AMD EPYC of 32 cores, with six networks side by side. Old and new ran alternately, three times each.
A surge lasts from 12 to 32 s, and cells are verdicts a second from 16 to 32 s. *Before* is `f1788e5b`. *After* is `e7b2d5ed`, which has other changes too.

| Scarce | Offered | Before | After | Of the best at a lower load in that run |
|---|---|---|---|---|
| CPU | 208 | 132, 173, 168 | 178, 180, 173 | |
| | 280 | 63, 110, 132 | 171, 183, 186 | |
| | 400 | Not done when it was ended at 62 s | **95**, 176, 184 | **0.53**, 0.96, 0.99 |
| Bandwidth | 119 | 125, 109, 113 | 113, 118, 114 | |
| | 161 | 118, 107, 106 | 129, 112, 123 | |
| | 259 | The same | 129, **92**, 117 | 1.00, **0.78**, 0.95 |

The backlogs lasted 27 to 34 s, and P1 to P7 held. From 15 s after them the p99 was 0.6 to 0.8 s short of CPU, where it had been 0.7 to 0.8. The first of those rests on 29 blocks. On thin lines it was 1.2 to 1.7 s.
In the run of 0.53, verdicts all but stopped from 20 to 28 s. In that of 0.78 they fell to 32 a second for 4 s. No records were kept, so we do not know why. Failed terms are the guess.

The whole of `python -m lab.overload`, with its search, ran once each on a busy host. Lanes passed with 1.06 of 14 a second, and thin lines with 0.98 of 133. Short of CPU it found no capacity there, since other work shared its cores.

An earlier benchmark had only these changes, with the first form of the limit (below).

| Scarce | Offered | Before | After | The API's cores after, of four |
|---|---|---|---|---|
| CPU | 240 | 85, 109, 162 | 160, 169, 194 | 0.3 to 0.5 |
| | 360 | 94, 29, 155 | 144, 187, 179 | 0.7 to 0.8 |
| | 520 | 143, 103, 147, nearly all in a lump or two | 82, 153, 165 | 1.0 to 1.3 |
| | 720 | 55, 0, 99 | 104, 124, 91 | 1.6 to 1.7 |
| Bandwidth | 154 | 80, 107, 118 | 93, 104, 87 | |
| | 308 | 92, 83, 72 | 87, 102, 98 | |

**So requests still cost in proportion to the backlog,** and at four times the capacity they take two-fifths of the CPU. No part of a request stands out: the runtime, the kernel and the router's layers share it.
The bound by connections is far away where twelve nodes share a core. On thin lines the gain is within the noise.

**Each change alone** was seen only in single runs on a busy host. Of 380 offered a second, the door's limit alone delivered 201, where three runs without it delivered 60 to 148 on a busier host. So it is probably most of the gain.
The line's is counted: among ten nodes, backlogs of 2,000 and 8,000 blocks made 1,446 and 6,252 offers a height before, and are now within a quarter of each other.

## What did not work

| Trial | Result |
|---|---|
| A limit from the start, of what the log was seen to carry in one second | It gave the earlier benchmark's gain. But on heights that take 1.2 s when empty it fell to its floor of 34 blocks, and the story `hot_shards_keep_their_pace_on_slow_heights` waited 57 s in place of under 8. So the limit now begins with the first full height that is too slow, and too slow means over 1.5 times a light height |
| One count of what the log takes, for the oldest blocks and for those that clients ask for | A node offered four times what was taken. On lines of 2 Mbit/s that used up its share of the uplink, and its sheets waited |
| A window on open blocks, of the rate times a fixed wait | Only worked out. In a mass failure blocks stay open for reasons that a smaller window would not mend |
| Keeping checked signatures | Not built. It could save 2.5%, and nothing for a client that goes from node to node |

## A chain's backlog

A tester (a model that wrote none of the code) killed the one node of a linked shard for a minute. The shard then made under one block a second for good. Its retries came in no order, and the line kept 256 blocks by their arrival, so the next block was rarely among them.
Each early child also held its connection for 5 s, and its parent could not get one.

A line now keeps linked blocks by slot, and such lines share room for 8,192 more. An early child that the node has given up on is held for one further second.
After a minute's outage, the backlog of 10 blocks a second was done within 15 s, and those of 15 and 20 within 30 s. At 50 a second it took 60 to 75 s, on a host so busy that the client fell behind.

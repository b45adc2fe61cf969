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

## What did not work

| Trial | Result |
|---|---|
| A limit from the start, of what the log was seen to carry in one second | It gave the gain below. But on heights that take 1.2 s when empty it fell to its floor of 34 blocks, and the story `hot_shards_keep_their_pace_on_slow_heights` waited 57 s in place of under 8. So the limit now begins with the first full height that is too slow, and too slow means over 1.5 times a light height |
| One count of what the log takes, for the oldest blocks and for those that clients ask for | A node offered four times what was taken. On lines of 2 Mbit/s that used up its share of the uplink, and its sheets waited |
| A window on open blocks, of the rate times a fixed wait | Only worked out. In a mass failure blocks stay open for reasons that a smaller window would not mend |
| Keeping checked signatures | Not built. It could save 2.5%, and nothing for a client that goes from node to node |

## A chain's backlog

A tester (a model that wrote none of the code) killed the one node of a linked shard for a minute. The shard then made under one block a second for good. Its retries came in no order, and the line kept 256 blocks by their arrival, so the next block was rarely among them.
Each early child also held its connection for 5 s, and its parent could not get one.

A line now keeps linked blocks by slot, and such lines share room for 8,192 more. An early child that the node has given up on is held for one further second.

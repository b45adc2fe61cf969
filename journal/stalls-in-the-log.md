# Stalls in the log, and the wait before logging

Date: 2027-01-08 · Kind: bug · Crate: api · Status: stands

## The problem

In a trial launch, three halts of 14 s and one of 70 s left no line on a surviving node. `lattice explain` gave 0.5 s for a block whose producer had waited 14 s.

## Naming the silent

The task that follows final heights now waits for each with a timeout. That is all that a calm node pays. After 10 s it logs the stall, and later its end.

The obvious way to name the silent is the roll call that the pages use. But it has no budget, and all nodes stall at once. By arithmetic, 900 nodes
would send 160,000 pings a second while they try to recover, and [the canvass](chaos-on-900.md) had shown what such a storm does. So only networks of up to 64 call the roll.
In larger ones a node names those whom its link has already given up, and says `all_asked=false`.

I expected that list to be short. With 35 of 90 real nodes stopped, each of the three logs that I read named exactly those 35 in its first line.
It was not tried on 900, where it may well be partial.

A change of names gets a new line only once the stall is twice as old, so a day's halt takes at most 14.

## The wait before logging

| Option | Why or why not |
|---|---|
| A time in the block or the verdict | Protocol 5 is final, and a producer or leader could make it up |
| The leader passes on the waits that it is told | More bytes to 900 nodes for each block, and still only a leader's word |
| **The node that takes a block notes when** | Chosen. The others pay one look-up in a small map |

So the node that the producer used gives the whole wait. Any other says that it counts from logging, and names a stall that ended just before.
A producer that moves from node to node gets each one's part, and a restart forgets the times. Only rightly signed blocks are noted, 256 for each shard,
so no client can push out another's.

The wait is a new key, and not a new milestone in `timeline`, because 0.4.0's client cannot read an unknown milestone.

# The roster file

Date: 2027-01-08 · Kind: decision · Crate: cli · Status: stands

**The problem.** Every change of the set needed two-thirds of the operators to run `approve`. A chain that elects each day cannot ask that of 600 people, and a key that could elect by itself would be trusted above the validators.
So each node reads its own chain node's result, and signs for it.

## What the file holds

| Option | Verdict |
|---|---|
| Motions to approve | The chain would have to know our limits on pace, and who has arrived |
| Operators by seat number | The chain would have to keep our numbers, and reuse them as we do |
| A set of operators | Chosen. Nodes pair the newcomers, sorted by key, with the leavers' seats and then the vacant ones |

That pairing does not move when some of its pairs have passed. So a motion *matches* if its changes are among those that the node has worked out itself, and no looser rule is needed.
A looser one, such as "vacates someone who is not elected", would let a liar have all leavers put out before their successors arrive.

Stakes are numbered amounts, and not totals. A total would undo each slash that the chain had not yet seen.

## Who proposes

Each validator can have one motion open, and each motion takes `q` approvals in the log, at 128 a height. Growing from 600 to 900 costs, by arithmetic:

| Option | Approvals | Heights |
|---|---|---|
| Everyone proposes | Up to 240,000 | 1,900 |
| One newcomer to a motion, so that none waits for another | 120,000 | 940 |
| Fourteen to a motion, by a few authors who are drawn anew every 64 heights | 8,800 | 69 |

We chose the last. Its flaw is that one absent newcomer holds up thirteen. So 64 heights after a motion's quorum, those who have arrived count as not in hand, and the next author proposes them alone.
That needs nothing from the first author, who may be dead. The absent one then gets one motion of its own, and causes no more.

Our first thought was to skip any change that some open motion holds. But a liar could then keep its seat for good, by proposing its own removal and withdrawing that just before each handover.
A vacating is therefore proposed again in each turn, until `f + 1` motions hold it.

## Two traps

- An operator who rotates its keys is no longer in the chain's file, and would have been voted out by every node. A key now stands for its operator for as long as that keeps the seat.
- A damaged index answers "unknown" for a key. Taken as "never seated", that too would vote out a sitting operator, so the file is ignored until the index is repaired.

## What a tester found

A tester (a model that wrote none of the code) broke the first version twice, on real processes.

**Consent outlasted its election.** A newcomer did not arrive, the next election dropped it, and the motion's author was down. The newcomer started later, and took the seat of a re-elected operator.
We had counted on authors to withdraw, and on the roster to undo the rest. But liars could collect such motions over two elections, and then take two-thirds of the seats.
Revoking approvals would need a new kind of petition and a quorum that is up. A motion can now state its expiry, which each approval covers, and a roster approves only those that end within ten minutes.
Elections that follow each other more quickly can still be combined.

**Payments were skipped while `status` said that all had passed.** The file named a seat's revision, which a chain cannot know for a newcomer, since the nodes choose its seat.
Payments are now numbered for each operator, and a file that leaves one out is refused.

## What it costs

A wrong entry makes the node ignore the whole file. So one elected operator with used or invalid keys stops an election until the chain leaves it out. Skipping such entries would carry on, but would also act on a file from an old election.

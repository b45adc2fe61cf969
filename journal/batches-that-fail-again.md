# A failed term must not make a batch that fails again

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: stands

## The problem

When a term failed for a slow proposal, entries piled up, and the next leader proposed more. With 150 real processes and 57 blocks a second on 4 Mbit/s uplinks with 2 s queues, the log made no height at all in 30 s.
Nodes that lagged meanwhile told their operators that the history might be lost.

## Options

| Option | Result | |
|---|---|---|
| Halve the batch after a failed term | 3 verdicts a second for 7, in an earlier trial. A dead leader also fails its term, and a liar does so at will | No |
| Bound a batch by what the measured line spreads in 1.4 s | It existed, but for √n copies, and only for lines with very short queues | Kept, for pieces |
| Give a view the time that its proposal needs on the lines | Up to 0.4 s on 100 Mbit/s, and 1.4 s on any line | Chosen |
| Add up those times over a term | A censor that claims long proposals would gain them four times | No |
| Prod only once the pieces can have arrived | Prods that overtake a proposal draw repairs: whole copies cost the leader 14 MB a view, where 6 would do | Chosen |

The bound does not depend on the past, so there is no loop. With [pieces](coded-proposals.md) the longest batch of any network takes 0.4 s on an ordinary line, and the room on a thin one hardly depends on `n`.

These were measured only together with pieces and with the link's measuring of its line. The run above then gave 16 verdicts a second, at a height every 2 s.
On 10 Mbit/s with 100 ms queues it gave 37, and every block kept its minute. Both are single runs on a busy host.

## The advice

A node said that the network waits for a history whenever it lacked a batch for 5 s while no view was notarized. If that batch was notarized after the node joined, a quorum held it during this very run.
Those who lose it must restart, and then give the advice themselves. So only a batch from before the node joined draws it now. A node that joins in the midst of such congestion can still give it.

## The bytes

| What | Now | Option | |
|---|---|---|---|
| A batch's limit | 147 bytes for each entry and 32 KiB, up to 768 KiB. It was 496 KiB, one message of the link | | Done. The encoding is unchanged, so stored batches replay |
| Hints | Protocol 5 has readings in their place, which already name their block once | Grouping them saved 11% in 0.4.0 | Nothing left to gain |
| A reading in a batch | About 76 bytes, of which 64 are the signature | One signature for a validator's entries of a height | At 45 entries a block, a validator has 0.9 a height, so it saves at most a third. Verdicts would need Merkle paths. Not built |
| An entry to the leader | About 210 bytes on the wire: 4.3 Mbit/s for 2,600 a second | Name the block by shard and slot | 0.7 Mbit/s. Not built |
| Votes to the leader | 476 kB a view with the link's echoes: 11 Mbit/s | Add them up at relays | A hop and a pairing check more in every view. Not built |
| Certificates to all | 0.6 MB a view: 14 Mbit/s | Send finalizations through relays | 7 Mbit/s, but every verdict comes a hop later, and relays must check what they now put off. Not built; it is the next step for 2,000 validators |

The options in the last four rows are arithmetic, for 1,023 validators and a view every 350 ms. The leader then needs 20 Mbit/s out and 15 in.
That is a mean. In the four simulated `large-*` scenarios that were tried, on one seed, the leader's busiest second took 26 to 33 Mbit/s, which misses the goal of 25. Relays took 16 to 20.

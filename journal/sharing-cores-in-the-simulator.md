# Sharing cores in the simulator

Date: 2027-01-08 · Kind: decision · Crate: testnet · Status: stands

## The problem

On a quiet 32-core host, `wan-900` waited twice as long as simulated. The summary's new breakdown showed why. The host was 72% busy, and each node's loop ran for 25 ms a second but waited 280 ms for a core.
A height reaches all 28 nodes of a core at once, and the simulator gave each its own.

## What we built

With `--cores`, each simulated job queues on its validator's core: a message, a piece, a batch, a vote or a certificate. One constant is fitted. A job on a shared core takes twice its usual CPU,
since real nodes used 1.6 to 2.1 times the model's. We take cold caches and shared hardware threads for the cause, and did not measure that.

The tables give a height and its parts in milliseconds, and p99s in seconds. The nodes' code changed a little between the rows.

| `wan-900` on 32 cores | Height | Travel | Vote | Quorum | Undisputed | Disputed |
|---|---|---|---|---|---|---|
| A core each | 370 | 125 | 4 | 55 | 1.5 | 1.9 |
| Shared, at the usual cost | 450 | 137 | 32 | 65 | 1.9 | 2.6 |
| At twice the cost | 610 | 173 | 130 | 56 | 2.6 | 3.8 |
| **Jobs can be interrupted, and messages queue too** | 600 | 174 | 106 | 54 | 2.5 | 3.6 |
| *Real* | 610 | 200 | 126 | 102 | 3.7 | 4.5 |

| `large-peak` on 342 cores | Height | Travel | Vote | Quorum | Undisputed | Disputed |
|---|---|---|---|---|---|---|
| A core each | 480 | 82 | 86 | 72 | 12.7 | 22.7 |
| Shared, at twice the cost | 640 | 85 | 257 | 78 | 16.8 | 33.5 |
| **Jobs can be interrupted, and messages queue too** | 540 | 82 | 137 | 68 | 14.6 | 23.2 |
| *Real* | 570 | 91 | 150 | 102 | 17.0 | 32.0 |

Without interruptions the waits matched better, but for a wrong reason. A batch needed one unbroken gap between other nodes' pieces, so votes took nearly twice their real time. We kept the model whose parts match.

## The check

We then compared it with five later runs on other hosts and a new seed. It was within 15% for the two calm ones.
**It missed the aim of a quarter for the three with storms or outages,** by up to 2.6 times.

The wait for a quorum is too short in every comparison. The model has no unequal hosts, no lanes or catching up on the cores, and no leader that waits for a core while it counts votes.
With a fifth down, a quorum needs nearly all the others, so we would model unequal hosts next.

## A find on the way

Adding [resting spares](spare-voters.md) to the model lengthened `large-calm`'s heights from 0.40 to 0.56 s, since each round then waited for the far site. At 200 validators it was 0.36 to 0.38 s simulated, and 0.38 to 0.40 s real.
Spares now rest only among near peers.

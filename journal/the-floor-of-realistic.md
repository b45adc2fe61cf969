# Why `realistic` cannot take 2.5 s on 12 cores

Date: 2027-01-10 · Kind: measurement · Crate: node · Status: stands

## The question

The goal for 900 real processes on one host of 32 cores was an undisputed p99 of 2.5 s, with 12 cores beside the lanes. After sheets, one run gave 3.5 s and 18.7 cores, with heights of 0.45 s. That is no better than 0.6.0.
Sheets do nothing here, since a validator gives a vouch only every three or four seconds. How far could a cheaper or a quicker log go?

## The floor of the wait

We fixed the simulated log's times. Each cell has seeds 1 to 3, for 120 s, at `8d0c64c8`.

| A height every, ms | A round of votes, ms | Undisputed p99, s | Disputed | Runs of a block |
|---|---|---|---|---|
| 430 | 150, and 20 µs an entry | 3.0, 3.0, 3.2 | 4.6 to 4.9 | 37 |
| 250 | The same | 2.7, 2.8, 2.9 | 3.9 to 4.8 | 38 |
| 100 | The same | 2.6, 2.6, 2.8 | 4.0 to 4.3 | 42 |
| 250 | 40 | 2.3, 2.4, 2.7 | 3.7 to 4.6 | 38 |
| 20 | 10 | 2.1, 2.2, 2.3 | 3.2 to 3.9 | 41 |

**A log that costs nothing leaves 2.2 s.** That is the slowest run of a sample, on single lanes that disputes interrupt. So 2.5 s needs heights of 250 ms and rounds of about 40.
On one host a round is the CPU of 900 nodes over 32 cores. A pairing alone takes 1.3 ms with warm caches, which makes 37 ms.

## The floor of the CPU

These are for an EPYC without IFMA, by arithmetic from [the timed parts](cost-of-a-height.md). Among 900 processes the same code takes [1.5 to 1.8 times as long](budget-of-a-node.md).

| Each validator | Warm | Cores at 2.2 heights a second | At 4 |
|---|---|---|---|
| One pairing a height, with its hash and its keys | 1.3 ms | 3.9 to 4.6 | 7.0 to 8.4 |
| One and a half votes, a beacon, and tickets | 0.5 ms | 1.5 to 1.8 | 2.7 to 3.2 |
| 310 entries a second | 11 µs each | 4.6 to 5.5 | The same |
| **Signatures alone** | | **10 to 12** | **14 to 17** |

A profile of 60 real nodes with the same traffic, on a Xeon with IFMA, had nearly half of its time in BLS, and about a tenth each in Ed25519 and in the kernel.
So the two goals exclude each other on such a host, and even at today's pace 12 cores would leave nothing for the link, the disk and the ledger. A validator on its own machine needs 2% of a core.

## Options

Only the first was built. The rest is arithmetic.

| Option | Saves | |
|---|---|---|
| **Prove a ticket only if it counts.** Each validator drew one in every term, with a proof that 99 in 100 threw away | About 1% | Chosen. It was not timed alone |
| One certificate for two rounds | Nothing | A node already checks one pairing a height, and signing is a sixth of that |
| Cheaper sums of keys; checking against the node's own vote, which saves hashing the message again | Under 2% each | Sums are already kept in groups |
| Vote to finalize without checking the notarization, and sign its hash too | Most pairings | Such a vote is safe, since it is void if the notarization is false. But a proof would need both certificates, and every released verifier would break |
| Notarize with a Schnorr multi-signature, which takes a twentieth to check | Most pairings | The signers must be fixed in advance, so one that is silent voids the round. Locks, witnesses and records would all need a second kind of certificate |
| A witness in place of the final power, and kept lines | 45% of a pairing | Pairing code of our own, in the one check on which safety rests |
| Each voter checks a sample of the entries | Up to 4 cores | A leader could then forge a few with some chance, and P7's bound would depend on that |
| Spares leave even short batches alone | 5% | [Their lanes then wait, or see unchecked entries](spares-and-long-batches.md) |
| Heights without votes between those with | Nothing | They cost what they save in waiting |
| Running before logging | About 0.4 s | It does not reach 2.5 s by itself, and it needs [a second door](proposing-ahead.md) |
| A pace of 250 ms wherever rounds are quick | 0.3 s or more, for validators with their own machines at one site | It would change nothing on one host, so no real run of ours could show it |

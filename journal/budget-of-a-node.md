# What a node's CPU goes into, and how far it can fall

Date: 2027-01-08 · Kind: decision · Crate: node · Status: stands

## The problem

`realistic` on 900 processes took 20.2 protocol cores of 32, and its p99s were 11.7 and 5.5 s where the simulator gave 6.4 and 2.9. The goals were 10 cores, which is 11.1 ms a second for each node, and 7 and 3.5 s.

Two kinds of host appear below, and they differ by half. *Zen 5* has AVX-512 IFMA, and was shared with compilers and sweeps. *Zen 3* lacks IFMA, and ran nothing else. Profiles are `perf record -g` of a release build with frame pointers, sorted by the names in each stack.

## The floors

The example `replay` of `lattice-node` times a stopped node's journal step by step. These are from 69 heights of a real 900-process run on Zen 5, with warm caches. The last three rows are from the example `signatures`.

| Step | Warm |
|---|---|
| Checking a certificate | 0.85 ms, of which 0.75 is the pairing, the hash and the point's check |
| Decoding a batch of 148 entries | 0.01 ms |
| Its signatures | 0.71 ms: 4.8 µs each, or 3.0 in `cheap-storm`, where a validator signs several |
| Its ledger and plan | 0.28 ms |
| A beacon | 0.09 ms |
| A signature without IFMA, in a batch of 128 | 11.2 µs |
| The same in a batch of 400 | 10.3 µs |

So an idle height needs about 1.2 ms with its votes, a routine block of 38 entries 0.25 ms, and a dispute of 650 entries 3.5 to 4.5 ms. Without IFMA the last two are 0.5 and 8 ms.
At 2.3 heights and 6.7 blocks a second, and five disputes a minute, that is **4.8 ms a second or 4.3 cores with IFMA, and 6.2 cores without.**

Among 900 processes the same code takes 1.5 to 1.8 times as long as with warm caches. We did not separate the causes, which are cold caches and cores that share their units. That makes the limit 7 to 8 cores on Zen 5.
On Zen 3, whose cores are slower too, it is above 10. So the goal is out of reach there while every voter checks every signature.

## The budget

In ms a second of one node, among 900 on Zen 5. Each column is one run of 55 s, with heights of 0.44 to 0.46 s. Both have [spare voters](spare-voters.md). The second adds the link's savings and the last four changes below.

| | First | Second | Warm floor |
|---|---|---|---|
| BLS: pairings, hashing to the curve, key sums and votes | 3.8 | 3.6 | 2.5 |
| Entries' signatures, a sixth of it decompression | 2.6 | 3.0 | 1.6 |
| Beacons and tickets | 0.35 | 0.45 | 0.3 |
| The link, and its system calls | 2.5 | 1.15 | |
| Sleeping and waking | 1.1 | 0.5 | |
| Allocation | 0.95 | 0.8 | |
| Writes, syncs and the stamp | 0.8 | 0.9 | |
| The ledger, with its clones and hashes | 0.7 | 0.6 | 0.35 |
| The planner | 0.35 | 0.4 | 0.3 |
| All else | 1.85 | 1.3 | |
| **Sum; cores** | **14.9; 13.6** | **12.7; 11.5** | |

The host was 87% and 94% busy, which shows in the rows whose work did not change. No single cause outside cryptography is over 7%.

## What each change gained by itself

| Change | Gain | Measured by | |
|---|---|---|---|
| A least pace of 0.48 ms for each validator | 19.2 → 14.3 ms/s | 300 processes, heights of 0.25 and 0.42 s. The second also had the link's first savings | Chosen |
| Spare voters, with key sums in groups | 17.9 → 16.9 cores | Three pairs of 900 on Zen 3 | Chosen |
| Test folders spread over ext4's block groups | 1.5 → 0.3 ms/s | The profile at 300 | Chosen. **A gain of the test network alone** |
| Voters sleep through two ticks of three while the log runs smoothly | 5%, less 0.5% for more tickets | A fifth of the processes of one run did so unconditionally, twice | Chosen |
| A closed block's votes are marked without passes over all validators | 1.2% → under 0.6% | The profile at 900 | Chosen |
| An entry's bytes are laid out with two allocations in place of six | Up to 1% | The profile before; not timed alone | Chosen |
| Only plain `unfinished` reports look up their block's backers | 1.5% of `cheap-storm` | The profile before; not timed alone | Chosen |
| mimalloc | Nothing: 19.2 → 19.4 ms/s | 300 processes | |
| Huge pages for the heap | Nothing: 14.3 → 14.0 ms/s, and BLS fell as much | 300 processes | |
| Signatures in batches of 24 to 94, whose tables fit the cache | 1% at best with IFMA, and 10 to 25% more for signatures without | Fifths of one run; the example | |
| No sync before a reading leaves | 1.3% | The profile | Dropped: a folder could then sign two readings of a block |

**The pace was the first cause.** It was twice the time that a height took to be notarized. On a shared host that time is the CPU of 900 nodes, so every saving became more heights, and the host stayed two-thirds full.
That is why halving the entries had saved only a tenth. Among 900 on Zen 3 the least pace saves little by itself, since heights already took as long. It keeps the other savings from being spent.
We did not bisect the earlier rise from 19.1 to 20.5 cores. The link's own datagrams, then 42% of all bytes, are the suspect.

**The stamp** is made anew at every vote. On ext4 without a journal, each new inode is chosen by a scan that passes over those deleted in the last seconds. All test validators' folders lay in one block group, so each scanned the others' stamps.

## Together

`lattice run realistic --duration 60s --cpu-share 0.01` on Zen 3, three alternating pairs on seeds 8301 to 8303. Cells are medians, with ranges. P1 to P7 held, and every bad block was punished.

| | Protocol cores | Disputed p99, s | Undisputed p99, s |
|---|---|---|---|
| `d5e4cc4b` | 21.3 (21.2–21.6) | 8.4 (7.6–11.3) | 5.9 (5.3–6.1) |
| `05e82c25` | 17.5 (17.4–17.6) | 5.0 (4.9–5.1) | 3.1 (3.0–3.4) |

The waits meet their goals, and **the CPU misses its goal by three-quarters.** A run has only five disputes. The second row also has the planner's and the link's changes, and two of the test network: the folders above, and lanes that no longer take 1.6 times their planned time.

Over 120 s, on seeds 8401 to 8403, the undisputed wait misses its goal too. Both rows have the same test network. The first pair was short of CPU for other tenants, and gave the upper end of each wait.

| | Protocol cores | Disputed p99, s | Undisputed p99, s |
|---|---|---|---|
| 0.4.0 | 20.6 (19.9–21.1) | 11.6 (8.5–27.7) | 5.8 (5.6–22.4) |
| `91c5bcec` | 16.8 (16.8–17.7) | 6.6 (5.3–7.2) | 3.9 (3.2–4.1) |

We repeated that with [spares that leave long batches alone](spares-and-long-batches.md), on seeds 9101 to 9103. The CPU had not moved. The host failed during the last run, for a cause that we do not know, so the second row gives both of its two runs.
In the other five P1 to P7 held, and every bad block was punished.

| | Protocol cores | Disputed p99, s | Undisputed p99, s |
|---|---|---|---|
| 0.4.0 | 20.8 (20.3–21.0) | 10.1 (9.2–13.4) | 6.1 (5.7–6.9) |
| `9afb21cd` | 16.7 and 17.2 | 6.5 and 5.6 | 4.0 and 3.2 |

`peak-failure` for 160 s missed its goal of 15 and 6 s, in three alternating pairs on seeds 8501 to 8503. P1 to P7 held in all six. The goal also wants no backer to escape, and one bad block went unpunished.

| | Protocol cores | Disputed p99, s | Undisputed p99, s | Bad blocks punished |
|---|---|---|---|---|
| 0.4.0 | 21.0 | 28.4 (22.0–32.0) | 17.7 (14.0–18.6) | 151 of 153 |
| `ca810559` | 20.0 | 17.2 (16.8–19.3) | 10.0 (8.6–11.0) | 152 of 153 |

A later build missed both waits again, on seeds 9201 to 9203, and met them only in its best run. P1 to P7 held in all six, and no backer escaped: the five blocks that 0.4.0 left unpunished were rejected without a dispute.

| | Protocol cores | Disputed p99, s | Undisputed p99, s | Bad blocks punished |
|---|---|---|---|---|
| 0.4.0 | 21.2 (20.6–21.2) | 23.2 (23.2–30.8) | 16.0 (11.1–16.7) | 148 of 153 |
| `97dfe6bb` | 19.4 (18.8–19.6) | 19.0 (13.8–22.1) | 7.4 (5.8–8.1) | 153 of 153 |

In one run of `realistic` for 100 s, all 900 lost power from 40 to 45 s. The promises held. The longest wait was 47.2 s from submission, and 41.4 s from the restart.

## `cheap-storm` misses its goal

With its events moved to the first 55 s, it took 22.8 protocol cores and 5.0 for lanes on Zen 3, with heights of 1.0 s and p99s of 28 and 18 s (one run; the goal is 10 and 6). The simulator gives 7.0 and 3.2 s.
Voters took 0.58 s of each height. Keeping up means about 2,000 entries a second, and at 10 µs each those are 18 cores. With 4 for BLS and 5 for lanes, 5 are left for all else, which takes about 10.

On Zen 5 signatures are 28% of that storm, moving the proposals 25%, BLS 13%, and the ledger and the plan 11%. We had only 20 free cores there, and got 23 and 16 s.

| Option | Why not |
|---|---|
| One signature over a validator's entries of a height | The libraries already sum the terms of one key, which is two-thirds of the work. And released verifiers check each report's own signature |
| [One BLS aggregate](aggregation.md) for a dispute's reports | The same verifiers. If both kinds are signed, voters must still check the ones that the verdict keeps |
| One BLS aggregate for a block's readings | Each carries its own time, and a pairing for each block costs more than its 38 signatures |
| Kept tables for each Ed25519 key | 9 MB of cold memory and a batch equation of our own, for at most a fifth without IFMA |
| Not every voter checks every entry | See [the spares' options](spare-voters.md#other-options). The most promising is that a spare leaves a large batch alone until it is notarized |

## Wrong guesses

- I expected a faster allocator to save most of the 6% in `malloc`. That time is the first touch of cold memory, and stayed.
- My first profile showed datagrams at 60% and BLS at 12%. That network had collapsed beside a build, so it showed the link's reaction to a starved host, and not the budget.
- I tuned on Zen 5, and learnt only from the first quiet benchmark that its hosts lack IFMA.

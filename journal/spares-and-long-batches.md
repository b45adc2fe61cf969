# Spares leave long batches to the voters

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: stands

## The problem

`cheap-storm` on 900 processes took 28 and 18 s against a goal of 10 and 6, on a full host ([the budget](budget-of-a-node.md), which also describes the hosts Zen 3 and Zen 5).
Waits here are p99s, disputed and undisputed. Unless stated, a run is `cheap-storm` for 45 s on the quiet Zen 3, with its events moved to 5 and 20 s. We never ran its whole four minutes on real processes.

This is a node's profile in that storm, on a busy Zen 5 that was made to use the library for processors without IFMA:

| Entries' signatures | The link, pieces and system calls for them | BLS | Allocation | Planner | Ledger | Sleeping and waking | Writes and syncs | All else |
|---|---|---|---|---|---|---|---|---|
| 50% | 15% | 8% | 4% | 4% | 4% | 4% | 3% | 8% |

Throwaway switches then separated the causes, one run each on seed 9002. The last two are unsafe, and only give bounds.

| Switch | A height, s | Waits, s |
|---|---|---|
| None. This run was short of CPU for other tenants | 1.30 | 45.8 / 30.2 |
| Lanes at the loop's priority | 1.00 | 32.2 / 14.7 |
| Lanes that make up for up to 4 s without a core | 0.98 | 32.8 / 18.3 |
| A quarter of the nodes check no signatures; again with the lanes' priority | 0.80; 0.84 | 21.2 / 12.8; 25.9 / 15.3 |
| No node checks them | 0.39 | 6.8 / 3.5 |

## The limit

With warm caches on Zen 5, a replay of that storm takes 8.9 µs for each signature without IFMA, 1.5 µs for each entry's ledger and plan, and 1.1 ms for a certificate.
Among 900 processes on Zen 3 we estimate 15 µs for a signature: half of the storm's 1,500 core-seconds, over 900 nodes and 55,000 entries.

| Load | Entries a second | Cores for signatures, if all 900 check | If 675 do | If only a quorum does |
|---|---|---|---|---|
| Routine blocks, of 39 entries or 0.6 ms each | 260 | 3.5 | 2.6 | 2.3 |
| `realistic`: five disputes a minute, of 610 entries or 9 ms each | 310 | 4.2 | 3.1 | 2.8 |
| `peak-failure`: 25 a minute | 510 | 6.9 | 5.2 | 4.6 |
| `cheap-storm`: 60 a minute | 870 | 11.7 | 8.8 | 7.8 |
| Its peak: about 200 a minute | 2,290 | 31 | 23 | 21 |

Lanes take about 5 cores, and the rest of the protocol 11. So at that peak **the goal is out of reach on 32 such cores while a quorum checks every signature.** A validator on a machine of its own needs 3.5% of a core for them.

## The design

A [spare](spare-voters.md) that rests does nothing with a batch of 16 KiB or more but store it and judge its log time. It checks the notarization as soon as that comes, and then executes the batch, as a node that catches up does.
If it is called first, it checks every signature and then votes. So each vote rests on what it did before, and no ledger or lane sees an entry that neither this node nor a quorum has checked.

That alone gained nothing, because **spares hardly ever rested in a storm.** We logged why each spare checked a batch. The last column can be at most 25%.

| Rules, each with those above it | What still ended the rest | Bytes left unchecked |
|---|---|---|
| The design alone | Prods came before any voter could have finished | 1.5% |
| Spares are prodded only once they could complete the quorum | A prod for a slow *voter* ended its later turns too, and so did a term that was used up early | 2.7 and 5.1% |
| Only a prod for its own view calls a spare, flowing votes put that off by up to five ticks, and a used-up term ends no rest | After a term timed out or a finalization came late, all voted once, which looked like a need for spares | 11%, on the busy Zen 5 |
| Only a whole term without a batch ends the rest, and a long batch allows eight views without a finalization in place of four | | Not counted |

Later prods broke the test `a_third_that_relays_falsely_and_keeps_asking_costs_no_view`, at 2.0 s against its 1.5. A prod is also how a node learns of a proposal that it has lost, so the spares' repair came after the voters'.
A repair now covers the spares whenever the quorum cannot do without those who asked for it.

Each process also frees one block of 4 MiB as it starts, after which glibc keeps such blocks. Page faults under signatures and pieces fell from 3.1% of the profile to about 1.2%.
One pair of runs could not tell it from noise: 33.7 / 17.8 s and 1,477 core-seconds without it, and 28.5 / 15.0 s and 1,520 with it.

## What it gained

Three alternating pairs on seeds 9311 to 9313, with only these changes between them. P1 to P7 held in all six.

| | Disputed p99, s | Undisputed p99, s | Protocol core-seconds | Disputes | Bad blocks punished, of 40 |
|---|---|---|---|---|---|
| `c38f1a63` | 37.7 (33.0–38.5) | 18.4 (13.9–19.6) | 1,595 (1,400–1,638) | 71, 68, 74 | 37, 36, 40 |
| `0237c6be` | 30.0 (26.3–31.4) | 13.6 (12.9–20.5) | 1,339 (1,259–1,347) | 64, 73, 70 | 30, 39, 36 |

That is a fifth of the disputed wait and a sixth of the CPU. The undisputed ranges overlap, and **the goal is still missed threefold.**

**Fewer bad blocks were punished: 105 in place of 113.** No backer escaped, since all the others were rejected without backers or a dispute. The second pair had more disputes after the change, and gained as much as the others.
The test's liars are drawn from a block's first order, so we infer that they miss a block whose first batch is abandoned. In two other runs, all six such blocks were logged after a gap of 2.5 s or more.
Time in failed views also rose in each pair, from a median of 70 ms a height to 92. We did not find out whether the later calls cause that.

`realistic` gains nothing that we could measure, since a routine batch is about 11 kB. With the limit at 6 kB it took 16.7 cores, against 16.4 without any of this (45 s, one run each). The spare's second pairing costs what it saves.

## Other options

| Option | Finding |
|---|---|
| A spare executes a short batch unchecked, and checks it only if its lane gets work | About 5% of `realistic`, by arithmetic. Not built: one lying leader could then feed every ledger and planner entries that no one has signed |
| Three spares in ten | 7% of the signatures, but 95% of the voters must then be in time. Not built |
| Cached decompressed keys; one term for each key | The library does both. Decompressing each signature's own point is 46% of a check, the multiplication 36%, and our code around it 4% |
| ed25519-zebra, solana-ed25519 | By their source, the same multiplication, and they decompress the keys too. Not timed |
| Kept tables for each key, or a leader's hint for each point | Both need curve code of our own |
| One codegen unit for dalek; fat LTO; a build for x86-64-v3 | The best of five for 900 signatures: 10.6, 11.3 and 12.4 ms, against 11.4. Single runs differed by a third, so none shows a gain |
| A leader checks entries as they come | About 50 ms of a height, by estimate. Not built |
| A cheaper ledger | No part of it is over 0.6% of a replay |

## Tests

`crates/node/tests/whole/spares.rs` has 48 whole nodes, and a leader that forges one of 200 entries. It fails if a spare checks the batch before it is called, or votes without checking it.
We also ran 180 fault seeds with spares from four validators on, and with batches counted as long from 150 bytes. None broke a safety check. Two were late, both among four: 7039 at 62.6 s and 10007000 at 64.5 s.
With the real limits they take 59.4 and 31.5 s. The second had a power cut at an era's last batch, where the log waits out the hold.

## Wrong guesses

- The simulator gave 9.9 / 5.8 s with heights of 0.84 s, so I blamed lanes that starve at their lower priority. Neither switch for them came near the goal. We did not explain the rest of that gap.
- I thought that the leader's early prods were all that ended the rest, and spent a benchmark on that. Three more rules did.

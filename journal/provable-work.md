# Provable work

Date: 2027-01-08 · Kind: decision · Crate: ledger · Status: stands

**The problem.** In a trial launch, one validator of seven executed nothing for 60 blocks and got no flag. Undisputed verdicts hold no reports, so no proof showed who had worked.
The flag for false readings also missed a third that read every block at 15% of its time, and called a machine that is slower than its probe the same as a liar.

## Where the proof goes

| Option | Verdict |
|---|---|
| A new part of the header's `snapshot` | Released verifiers work that digest out for every handover, and would refuse all |
| In each verdict's `extension` | Released verifiers then skip the verdict rule, and a chain must add up every verdict |
| Inside `state`, which no client opened | Chosen. `/v1/work` is a route of its own, since 0.4.0 refuses a file of stakes with an unknown key |

Counts change at every height, but are hashed only with the snapshot. These are the least of 500 timings, on the ledger of 1,023 validators and 40 shards, at `opt-level = 1` on a busy machine:

| | Time | How often |
|---|---|---|
| Hashing all counts (67 bytes each) | 88 µs | Every 64 heights |
| Keeping them for the API | 9 µs | The same |
| Encoding and hashing the ledger (107 KB, of which counts and doubts are 15) | 296 µs | The same |
| Copying the whole ledger | 4 µs | Every height |

That is 1.5 µs a height for the proof, so a Merkle tree with updates would have cost more than it saved.

## Idle or slow

A block closes when the quick have voted, and the planner spares slow lanes on purpose. In a simulated network of seven, an honest machine with a ratio of five had 5 readings and 173 silences.
An idle one had 0 and 138. No threshold parts those.

| Option | Verdict |
|---|---|
| Flag a high share of silences | Flags the slow |
| Excuse a silence if the block closed sooner than the validator's ratio allows | A distant or throttled machine has a ratio of 1, and is flagged. An idler claims a slow probe, and is not |
| Keep blocks open for the slow | Every verdict would wait for them |
| Count any reading that comes after the verdict | The ledger would have to remember who had read each closed block, and the log would carry readings that nothing needs |
| After eight misses, ask for a reading of the block that has just closed | Built first. But a chain may delete a block's data at its verdict, and a slow machine would then be flagged for lack of it |
| Name the next block as it is logged, and let its reading count after the verdict | Chosen. The run begins while the data is there. It needs no new message, and one more duty in the agenda |

The first such duty is spare work, so it delays nothing. A lane that is always behind has no spare time, which is why there is a second, urgent one.
In three runs of `realistic` the ledger took 88,000 readings each, and no late one. In one run each of 22 other built-in scenarios, with storms, overload, censors and changing hardware,
every flag fell on a validator that was down, lying or on a wrong executor. The most late readings were 297 of 99,000, when a dead third returned. These figures, and the next, are of the first form.

**A wrong guess.** My first test made the slowest of seven machines five times slower, and it was flagged. Its ratio was then 11, where a lane can sign no reading at all (E3) and passes on everything.
With 20 seeds each, ratios of about 5, 7 and 9 were never flagged. At about 10, 3 of 20 were, for as long as the measured ratio was over the limit. That machine does no work that can count, so the docs name it, and the tests stay within the range.

On ten real nodes, `lattice verify --work` and the Python client both proved this after three minutes:

| Validator | Readings | Refuted | Silent | Late readings | Flag |
|---|---|---|---|---|---|
| Withholds everything | 0 | 0 | 102 | 0 | `idle` |
| Honest, and five to six times slower | 0 | 0 | 87 | 5 | None |
| Reads at 15% | 167 | 145 | 0 | 0 | `often_refuted` |

An earlier try gave each lane a whole core on a crowded host. The lanes got three cores between them and P5 broke, with the same flags.

## Liars in readings

A vote was refuted only by a margin of 20. But liars who understate vote for the block, so it closes when they and the honest together have 35. The honest alone then lead by about 12.
The ledger's own test let all 90 vote at once, and so never saw this.

Refuting one vote need not be certain, since the flag takes a rate of over a fifth. A lying third reaches margin 7 in about one order of a hundred for each walk. At 2% the doubt climbs to the flag
with a chance near 10^−11 for each try. With margin 7, all 33 liars of 100 were flagged in four minutes on each of four seeds, and no one else.

That alone failed among seven: a block closes on four votes with gaps between them, and only 22 of the liar's 178 readings were refuted. So over `f` votes that are most of those cast also refute, which made it 134.
To frame an honest validator in that way takes more than `f` wrong machines.

A machine that is slower on blocks than on its probe sends exactly what an overstating liar sends, so no rule can part them. The direction can be told, though: no slowness makes a time too short, or a result differ.
There are now two flags. Long times raise `often_outvoted`, and only where the vote went against a good block. Everything else raises `often_refuted`.

**What no count shows.** A reading does not prove a run. A validator can copy the times that are already in the log, though it is then a height late for most blocks. Proving execution would need a secret that only a run reveals, from the chain's executor.

## Machines that are too slow to vote

The first version flagged every machine with a ratio beyond 10 as idle, though it ran its blocks. The ledger refuses such a reading as a vote, so the lane passed, and a pass clears no debt.
The test of late readings failed once we gave it a ratio of about 40.

| Option | Verdict |
|---|---|
| Excuse a validator whose logged probe is beyond the range | One false hello would hide an idler for good |
| Let its pass clear the debt | A pass says that the block was not run |
| Take an owed reading at any ratio, as work and not as a vote | Chosen |

The debt's time follows the machine's logged probe, up to a ratio of 100. An idler who claims such a probe is flagged after about ten minutes instead of a minute and a half.
Machines with ratios of about 9, 15 and 40 now get no flag in eight simulated minutes.

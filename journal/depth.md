# How deep to re-execute

Date: 2027-01-05 · Kind: decision · Crate: ledger · Status: stands

## The problem

Stopping at 2.5 s has a known price. A block tuned to the depth splits the honest into those who finish and those
who stop. Neither half is a quorum, the verdict is `inconclusive`, and the lying backers and a false objector all
keep their stake. We call such a dispute free.

## How we measured

`cargo run --release -p lattice-testnet --example depth` submits 20 blocks of one size (40 with `--pairs`, which makes
the lanes hurry at 2 s). The backers claim exactly 1 s and a checker objects at once. It sweeps 15 sizes from 0.5 to
15 s against 0, 100, 200 and 290 further colluders, who either repeat the backers' claim or say nothing. With the five
backers and the objector, 290 is about a third. Commit `2549fe6` has the rivals behind `K_REACH=0` and `K_DEEPER=0`.

## Options

Each cell gives the block sizes at which disputes were free, with their share where it was not all.

| Design | 0 colluders | 100 | 200 | 290 |
|---|---|---|---|---|
| Hard stop at 2.5 s; colluders cover | none | none | none | 2.8 s (85%) |
| The same; colluders silent | none | none | 2.2 s | 2 to 2.5 s, 2.8 s (70%) |
| Hard stop at 2 s; colluders cover | 2 s | 2 s, 2.2 s (97%) | 2 to 2.2 s | 2.2 to 2.5 s, 2.8 s (75%) |
| 2.5 s, deeper for a checker's higher claim; silent | none | none | none | 2.5 s (20%), 2.8 s (70%) |
| 2.5 s with a reach; silent | none | none | none | 2.8 s (70%) |
| **2.5 s with both**; cover or silent | none | none | none | none |
| **2 s with a reach**; cover | none | none | none | none |
| The same; silent | none | none | none | 2.2 s (2%), 2.5 s, 2.8 s (82%) |
| The plain rule, 12 s; silent | none | none | none | none |

The third row is why we could not simply hurry. A storm needs the 2 s depth ([sharing.md](sharing.md)), but two
tuned blocks at once make a backlog, and then a dispute is free with no further colluder at all.

The *reach* closes that. A lane knows how many of a block's units are done, so a run on course to end within 1.5 times
the depth goes on to its end. The split moves out to the reach, and there those who finish refute the backers as
surely as those who stop. A runaway block is nowhere near its end and still costs only the depth. The unit count
decides only when to stop; the time is still measured.

With both measures and silent colluders, a lone dispute gave the same table as the plain rule, cell for cell, including where backers
escape: always up to 2 s, where the rule allows their claim, and with 290 silent colluders in 95% of disputes at
2.2 s, 10% at 2.5 s and 5% at 2.8 s. In all of those the objector was slashed.

## What is left

A silent third can still get a free dispute with blocks of 2.5 to 2.8 s while the lanes hurry. The block is rejected
and the `inconclusive` alarm is raised. Keeping the full reach of 3.75 s under a backlog would narrow that, but would
let blocks of 3.5 s cost nearly twice the hurried depth just when lanes are short. We did not build it. Nor did we
build a deeper run for a while after each `inconclusive` verdict: with exactly a quorum up every runaway block ends
that way, and the slowest lane could not keep up.

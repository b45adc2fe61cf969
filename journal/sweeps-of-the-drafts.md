# What was swept after the drafts

Date: 2027-01-09 · Kind: measurement · Crate: ordering · Status: stands

The host was crowded, so several sweeps were cut short. No one build ran them all.

| Seeds from | The first drafts | With the later fixes of the hold |
|---|---|---|
| 90,000,000, rollbacks | 719 of 720. The fork is mended (`witnesses-of-drafts.md`) | 364 of 364 new ones, of 720 begun |
| 91,000,000, their controls | 180 of 180, before the withdrawal took its present form | The 9 of the unit tests |
| 92,000,000 and 93,000,000, among 48 | 9 of 9, and 3 of 3 on a later build | |
| 0 | | 347 of 347, of 800 begun |
| 10,000,000 | 127 of 128 | 127 of 128 |
| 20,000,000, disasters | 96 of 96 | 3 of 3, of 96 begun |
| 40,000,000 | 140 of 140 | |
| 50,000,000 | 32 of 32 | 32 of 32 |

The whole grid of `mishaps.rs` passed on the first drafts. Its second run was cut short. We had meant to run 5,000 new
disaster seeds, and ran none.

**Seed 10000119 is late,** at 64.0 s against 54.4 s in release 0.5.0. Its first cause was a needless second joining, and
it took 54.1 s once that was mended. Later changes of timing tipped it again. Now no one joins anew, and drafts come at
the full pace of 2.8 s. But a dispute waits out its window of 35 s for two silent validators.

On real processes, the testers' three scripts of forks and three of restarts each ended rightly in five runs, and their
controls in three.

## A later grid

The sweep always has one witness, a validator at its own address in the same era. `tests/histories/grid.rs` adds a client, moved
witnesses, those of a later era, and a whole third with only drafts. It has 192 stories among 4 to 7, with a cut, a pause, a
restart or a lost folder at three moments. None forks. Its first form lost the client's verdicts, but only because the simulation
took stopped laggards for a rollback that no one can see, and gave the client the new history.

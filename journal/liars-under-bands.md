# Simulated liars and audits under protocol 5

Date: 2027-01-08 · Kind: decision · Crate: ledger · Status: stands

## The problem

Protocol 5 moved the attack surface. A lie can now be a reading, which stakes nothing, and an honest report is guarded by a band. The simulated liars
knew only plain reports and hints, and both audits knew only reports. The prototype had shown a second problem: its scenarios no longer caused
the disputes that they asked for. In `peak-failure`, 39 of 395 bad blocks were refused before their lying backers had vouched, against 1 in 0.4.0.

## Seating a bad block's backers

In 0.4.0 a liar vouched when the planner gave it a backing duty. Those next in the order had a checking duty, ran the block honestly, and only
passed, so they could still lie when they were asked later. Now their first reading is their vote, and a margin of such votes ends the block.

The measure was `peak-failure`, and the test `a_third_that_lies_about_its_lanes_lets_no_backer_escape`. That has 105 bad blocks among 90 validators, and allows 3 to go unbacked.

| Who lies | `peak-failure`, unbacked | The test, unbacked |
|---|---|---|
| Whoever is asked to back (the prototype) | 39 of 395 | Not run |
| Seated at the logging: the shortest front that meets B2, less those on a skip list | 2 of 237 | 15 |
| The same, and further ones if they are asked to back | Not run | 13 |
| The same, less only those who are absent | 0 of 79 | At most 3 |

My wrong guess was that the seated liars were sometimes not asked, so I added stand-ins, which gained two blocks. The cause was the skip lists. They used to name
the dead, and now also name the outvoted, who in a storm are the earlier liars. Leaving those out put honest votes at the front. The stand-ins stay, since a seated liar can be cut off.
A later change to the lanes showed that seated liars who lag by 2 s lose the race too, so the front is now drawn past those.

Another option was to send the vouches without any duty, past the lanes. It needs a second path in the simulator, the test validator and the fault simulation, and proved unnecessary.

On one new seed of each built-in scenario, the disputes are now about those of 0.4.0: 94 and 94 in `peak-failure`, 320 and 332 in `cheap-storm`, 400 and 400 in `runaway-flood`.
Where only a group lies there are fewer (`cartel-flood` 19 and 10), since honest votes against a block now count at once.

## Which lies are staked

The prototype chose with an environment variable. Now each event has `unstaked`. Three kinds needed a decision.

- **A co-scaler** always lies in readings. Its estimate is true, so the audit calls it no liar, and a plain report of it could be slashed for mere noise. Calibration learns only from readings anyway.
- **A misreporter** stakes a reading only if it approves. A plain `unfinished` does not count outside a dispute, so its author would merely be silent.
- **An equivocator** stakes its measured approval too, or there would be no two versions to race. That one has no guard, so noise can get it slashed. Excusing all of an equivocator's
  reports would have weakened the audit. Its time is marked with 777, as a made-up vouch's is, and only that is excused.

## The audits

Waiting for an honest slash is a weak check, since it takes noise, a broken guard and an attack at once. So both audits also check the invariant: the guarded reports of a verdict
lie in one band. With the band's check removed from the ledger, 100 drawn attacks slashed an honest validator in 25 runs, and broke P6 in 44.

The Python recorder's rival reports used to copy an honest finding into a plain report. They now keep the guard, so the recorder cannot cost an honest validator its stake.

## Replays in a log that never forks

The simulator has no losing branches. `cartel --replay` instead computes, for each honest reading, the guarded report that the lane would sign under every band, and sends those first.
That is more than a real leader could collect.

## What a block costs

`executions_per_block` cannot come from a node's status, which does not say which blocks were run. Each test validator appends them to `executions.jsonl`. A run's `entries_per_block` counts
the listed readings and so misses passes. On one scenario of 19 noisy validators the simulator gave 10.0 entries and 11.5 executions, and real processes 10.1 and 12.9.

## Sweeps

Each ran on seeds that nothing was tuned on. A drawn attack has 4 to 100 validators, a whole lying third, and a jitter of 0.04 to 0.4. A quarter have misfits too.

| Commit | Sweep | Result |
|---|---|---|
| 4a23d1d9 | `search.py --first 720000 --count 400` | All hold |
| 4a23d1d9 | `calibration --first-seed 730000 --minutes 3`, 47 attacks | All hold. The worst disputed p99 is 11.7 s |
| 4a23d1d9 | Every built-in scenario on seed 710000 | Only `long-outage` and `silent-objectors` break a promise, P5, as their known issues say |
| 9d2a36da | `cartel --draw --seed 100000 --seeds 4000`, 16,889 disputes | No honest validator slashed or benched |
| ae17013b | `cartel --draw --seed 200000 --seeds 2000`, 8,813 disputes | The same |
| ae17013b | `search.py --first 750000 --count 1000` | All hold |
| 58a34ff5 | `cartel --draw --seed 300000 --seeds 2000`, 8,404 disputes | No honest validator slashed or benched, and no late verdict |
| 58a34ff5 | `search.py --first 760000 --count 1000` | All hold |
| 7513de59 | `cartel --draw --seed 400000 --seeds 2000`, 8,957 disputes | No honest validator slashed or benched. One run with misfits was late. P7 broke in 0 of 894 runs up to a jitter of 0.25, 15 of 581 at 0.4, and 27 of 525 with misfits |
| 7513de59 | `search.py --first 780000 --count 1000` | All hold |
| 1b762bbb | `cartel --draw --seed 500000 --seeds 2000`, 8,409 disputes | No honest validator slashed or benched. One run with misfits was late. P7 broke in 1 of 938 runs up to a jitter of 0.25 (seed 501142, five validators), 17 of 576 at 0.4, and 37 of 486 with misfits |
| 1b762bbb | `search.py --first 790000 --count 1000` | All hold |

P7 does depend on noise, as the design says: a wrong machine beside a whole third is one fault too many. Of the first 6,000 attacks it broke in:

| Machines | Runs | P7 broken |
|---|---|---|
| Jitter of up to 0.25 | 2,693 | 0 |
| Jitter of 0.4 | 1,833 | 75 |
| With misfits, a tenth or at least one | 1,474 | 208 |

The attacks also found these, on 9d2a36da. The second has since been mended in the planner.

- Three runs were late, all among six validators, on a block near twice the limit that split `f` against `f`.
- A third that answers every good block, and is silent only on bad ones, kept those without a class for 77 s among 900 (`cartel --escape silence --producers 4 --duration 150s --seed 740000`).
  The planner asked only for as many more votes as would just reach the margin, and a third of those were silent again.
- A third that read every block at 15% of its time was never flagged. On 7513de59 a third of 100 still is not, even on blocks of 600 ms.
  My guess is that the honest who accept a block beside them are too few for a margin of their own.
- `depth` shows disputes that slash no one on blocks of 1.8 to 2.2 s, with no colluders. In 0.4.0 that took a block of 2.8 s and 290 of them. The backers are still benched.

On 58a34ff5, censors on heights of 4 s got good blocks rejected in 4 of 135 runs, and in none of 270 on heights of 2 and 3 s. The dispute stayed one report short of a quorum, and then censors led until its window ended:
`cartel --validators 40 --height 4s --censor --objectors 2 --escape silence --seats oppose --jitter 0.12 --pick fastest --duration 120s --seed 770006`.
The dispute's crew counted on the liars who had voted against the block. Part of it remains with liars who are merely silent, and is older than protocol 5.
With the scenario of `censors_on_slow_heights…`, on 400 seeds each:

| Seeds with a good block rejected | Heights of 2 s | 3 s | 4 s |
|---|---|---|---|
| 0.4.0 | 0 | 2 | 3 |
| 58a34ff5 | 0 | 3 | 5 |

Censors led every term of those windows. Since 1413d7cc a dispute stays open while the log hears no more than can lie, for up to twelve terms, and none of 2,000 seeds on heights of 4 s has a rejection.

## Each wrong verdict has its wrong machine

The sweep excused every breach of P7 as noise beside a whole third of liars, and so would have excused a real bug too. It now looks at the votes on each block that got a wrong verdict,
and fails unless the liars and the honest machines that voted wrongly on that block are over `f`. Of 4,000 new drawn attacks, 117 broke P7, and all of their wrong verdicts passed that test.
None slashed an honest validator, and two were late.

# Speeds that flicker were misread both ways

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: replaced

**Found by** a tester (a model that wrote none of the code). Four machines were throttled fivefold for 250 ms of every 400, and up to 8 of 24 good
blocks were rejected. [The cap on the discount for noise](speed-changes-in-mid-block.md) had exposed it.

## The causes

The first attempt had been judged on a mock of the stopwatch. This time the real stopwatch and lane ran on a virtual clock (`Clock::Virtual`), and a
trace of their slices showed four causes.

1. **Slices fell into step with the throttle.** They were sized in units, and most units are done in the fast spell, so that is where a slice ends.
   In one run all of 45 probes were fast, though the machine was slow for five sevenths of the time.
2. **The median of three probes outvoted a short spell** even when the first had met it.
3. **A probe and the work had different filters.** The probe counted at the pace of its fastest quarter, and the work at no less than four fifths of
   its time. With spells shorter than a probe, every reading was too long. By the code, 0.5.0 had this too.
4. **Even units show a slow spell exactly,** but the discount stopped at a fifth even where the run's own probes had shown the slow speed.

## The options

Each cell is misreadings of 200 drawn profiles at a CPU share of 0.1: blocks of 0.8 s read as over 1.4 s / blocks of 4 s read as under 3 s. The
machine is five times slower for 10 to 90% of each period. Columns are periods in ms of CPU. A slice is 20 and a probe is 1. Units are even.

| | 0.1 to 1 | 1 to 5 | 5 to 12 | 12 to 30 | 30 to 80 | 80 to 300 |
|---|---|---|---|---|---|---|
| Before | 34 / 0 | 50 / 0 | 46 / 0 | 31 / 1 | 22 / 9 | 3 / 0 |
| A: end a slice by its time | 34 / 0 | 51 / 0 | 47 / 0 | 32 / 4 | 8 / 9 | 0 / 0 |
| A, and T: cap the probe's discount like the work's | 0 / 0 | 5 / 0 | 16 / 0 | 37 / 7 | 4 / 15 | 0 / 0 |
| A, T, and D: eight short slices for one while probes jump | 0 / 0 | 7 / 0 | 16 / 0 | 14 / 8 | 1 / 0 | 0 / 0 |
| A, T, D, and S: single probes meanwhile | 0 / 0 | 7 / 0 | 9 / 6 | 12 / 1 | 1 / 0 | 0 / 0 |
| E alone: discount even units down to the slowest probe | 34 / 0 | 25 / 0 | 10 / 0 | 10 / 7 | 4 / 14 | 1 / 0 |
| F alone: pair each probe with the chunk before it, and take the median | 45 / 0 | 75 / 0 | 71 / 0 | 28 / 1 | 6 / 0 | 1 / 0 |
| **A, T, D, S, E, and slices of five lengths** | 0 / 0 | 0 / 0 | 13 / 6 | 4 / 3 | 0 / 0 | 0 / 0 |
| Without even units or fuel: before | 52 / 0 | 85 / 0 | 85 / 0 | 71 / 4 | 35 / 0 | 1 / 0 |
| The same, after | 0 / 0 | 22 / 0 | 68 / 1 | 18 / 0 | 0 / 0 | 0 / 0 |

I expected F to be exact, and it was the worst: a probe that begins in a slow spell often ends in a fast one. I also expected A to end the lockstep.
It did not, since one chunk of units lasts a quarter of a slow spell, and the tester's own periods failed until slices had unequal lengths.

Three choices were for safety, and cost accuracy here.

- T leaves out the chunks before the probe first reaches its calm pace. A block can leave the caches cold, and a slow probe would shorten its own
  reading. Counting them gave 26 in place of 59 in the third column without even units.
- E does not apply to fuel, whose price a producer can bend.
- D needs a jump of 2.5, so that a busy sibling thread does not set it off, and a share of at least 0.1, below which a probe is three calls.

## Tests

`a_slow_spell_between_two_fast_probes_turns_no_reading` has the periods and the bound of the known issue's test that it replaces, on the real
stopwatch, and also reads a block of 4 s. It and the two tests after it failed without the fix, with readings of 1.5 and 1.7 s for 0.8, and of 2.4 s for 4.

The tester's script had no reading against a good block in two runs of 24 blocks. Without the fix, in the same minutes, it had seven, and rejected
one block. The script with overlong blocks still passes.

## Cost

By arithmetic, probes take a fifth of a lane while its speed flickers. On any lane slices are a fifth shorter on average.

## What is left

Periods of 1 to 30 ms, whose spells are as long as a few probes. No probe can then say what speed the work beside it met. Overlong blocks are misread
there a little more often than before: 9 of 400 against 1. `known_issue_spells_of_a_few_probes…` is expected to fail.

## A floor for even units, which was undone

Overlong blocks read short where slices met the fast spells and their probes the slow ones. So once a run's probe has doubled or halved 24 times, it counts for at least its
quickest pace at its quickest probe. Each cell is misreadings of 200 newly drawn profiles, as above.

| Periods in ms | 1 to 5 | 5 to 12 | 12 to 30 | The same without even units |
|---|---|---|---|---|
| Before | 1 / 0 | 13 / 3 | 5 / 0 | 27 / 0, 73 / 1, 20 / 1 |
| **The floor** | 1 / 0 | 13 / 0 | 5 / 0 | Unchanged |
| A probe's plain time, with no filter | 0 / 58 | 3 / 17 | 4 / 1 | 0 / 1, 24 / 4, 12 / 1 |

A floor on every run made a single change of speed read too long, and one after eight jumps still misread a good block. The known issue's test now bounds the other counts.

**Why it was undone.** The check `whole-tests` then failed in three tests of `honest_machines.rs`: under a plain jitter of 0.3 to 0.5, good blocks were rejected and honest validators suspected.
Such noise makes a probe double or halve too, and the quickest of many noisy probes is far quicker than the machine. The floor divided by it. All three fail with the floor and pass without it, with no other change.
It had been judged on throttles alone. Noise is the commoner fault, so the 3 of 200 are back: `known_issue_no_flicker_of_5_to_12_ms…` bounds them, and the other periods must still have none.

`a_short_block_of_even_units…` failed in 12 of 1,500 runs under load. Its own burst uses up the discount of 3 ms, and each of those runs had met over 0.5 ms of real interrupts besides. It now runs on a virtual clock.

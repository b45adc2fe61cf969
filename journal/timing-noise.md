# A slash that only a real hour could find

Date: 2027-01-05 · Kind: decision · Crate: execution · Status: stands

## The problem

`upgrade-wave` had passed 100 simulated seeds, and an hour with 90 processes. Its first hour with 900 processes
(`986c0c4`) broke P6: at 2,520 s validator 831 reported 1,134 ms on a block whose median was 526, and was slashed.

I had expected any failure to come from calibration: a trim forgotten on new hardware, where the simulator's worst
cases lie. 831 was an upgraded machine, but its ratio had been right for 36 minutes, and was right again a minute later.
Its probe was normal too. The raw time alone was 2.05 times its usual on that shard. Of 44,246 approvals in disputes,
the next farthest from its median was at 1.58.

## The cause

At a CPU share of 0.01 that fast machine ran the block in 2.2 ms, nearly all in one slice. The lower quartile of its 16
chunks was supposed to take interrupts out, and does if four chunks escape them. Our noise figures came from 2,500
samples, and the docs said that they showed nothing about rarer outliers. We should have acted on that sentence.

A small C program then timed 149,447 slices of 0.9 ms, 20 ms apart on each thread, beside 900 validators and a compiler:

| Slower than the median by | Slices | Not flagged as uneven | The next slice too | Probes just before a slice |
|---|---|---|---|---|
| 1.3× | 104 | 100 | 4 | 123 |
| 1.5× | 21 | 19 | 0 | 0 |
| 1.8× | 3 | 3 | 0 | 0 |

25 of the 26 slices beyond 1.45× ran on the one core that takes the disk's interrupts. When 900 processes sync at once,
the interrupts come so densely that every chunk is slowed alike. So the slice looks even, and the probes beside it can
miss the burst. We did not trace the slashed run itself; this is the same signature, reproduced.

## The options

| Option | For and against |
|---|---|
| Keep builds away from the run, or lanes off that core | It would have passed the test and kept the fault. The disk load is the network's own |
| The fastest chunk instead of the quartile | Still one moment, and the clock sometimes reads zero |
| Measure again when far from the backers' claims | Catches any cause. But backers have no one to compare with, and lying backers could make every lane run a block twice. Not built |
| Measure everything twice | Doubles the lanes' work and adds a run to every wait. Not built |
| **At least four slices, none counted slower than the block's fastest third** | A burst must hit three of four moments that lie 10 ms or more apart. Costs a few more wake-ups |

The fastest third, not the fastest slice, so that one false low reading cannot set the pace. Slices are weighed by their
units, so the few left at a block's end have no say.

## The result

The same scenario and seed, again with builds and tests running beside it, on `928a74f`:

| An hour of `upgrade-wave` | One slice | Four slices |
|---|---|---|
| Honest validators slashed | 1 | 0 |
| Approvals in disputes | 44,246 | 46,636 |
| Over 1.4× their median; over 1.5× | 18; 4 | 9; 0 |
| The farthest | 2.16× | 1.49× |
| Closest honest report to a bound | 0.97× | 1.38× |
| Protocol cores; lane cores | 10.56; 1.82 | 10.59; 1.81 |

One slash against none proves little by itself. The table of slices is the evidence that the cause is covered.

## What is left

The raw noise test still shows runs of up to 1.56×, under one in a thousand. They must last over three slices, and
probes show the same plateau, so the ratio should follow them or the block be run again. The hour had no report that far out.
An executor without `EVEN_UNITS` gets neither filter. At a share of 1 a block is 100 times more CPU, so a burst of a few
milliseconds hardly counts, but such an executor should not be run at a small share.

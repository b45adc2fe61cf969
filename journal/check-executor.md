# Checking an executor before a launch

Date: 2027-01-08 · Kind: decision · Crate: execution · Status: stands

## The problem

An executor that broke its contract showed it only on a running network. A virtual machine behind a socket once had blocks of 8 s signed as 5 ms,
and one that ran to completion in one call counted as hung. The check must name such faults, and must never fail a sound executor on a busy host.

## Where it runs

The first design ran everything in the command's own process, with a watchdog. That is the only place where a run can be cut at will, since a worker's stopwatch chooses its own calls.
A tester (a model that wrote none of the code) tried 17 flawed executors, and three passed: one called `exit(0)`, one took 6 GiB, and one had a result that depended on the process. An abort named nothing.

Each block now runs first in a real worker, by the lane's own supervisor, and only then in the command's process. That names all four, and adds no second way to start a worker.
An executor that exits only under a cut that the lane did not make still ends the command.

## Telling the executor's noise from the host's

Elapsed time is of no use on a busy host, so "counted against elapsed" is two comparisons: CPU time against the sleep that the lane's watcher sees, and the time that the stopwatch counts against CPU time.

The sound wasm executor, at idle priority on a shared 32-vCPU virtual machine. The first measures had 40 runs at a load of 140 to 500, and the second 60 runs at a load of about 60, so the load explains some of the gain.

| Check, and its limit | First measure | Worst | Second measure | Worst |
|---|---|---|---|---|
| A unit: 1 ms | The least of three runs' longest calls | 293 µs | The longest call, each being the least of three runs | 6 µs |
| The probe's jitter: 30% | The upper quartile of the ratios between calls in a row | 23% | The same in the calmest twentieth of stretches of 32 calls | 9% |

Neither first measure failed, but both stood too near their limits. The scatter that `lattice probe` prints cannot serve: this host alone moved the probe between 117 and 252 µs.
So slow drift fails only beyond three times, and a probe that drifts by less passes. A limit of four let the tester's fourfold probe pass in 5 of 11 runs.
Within one check the host moved the sound probe by at most 1.86 times, in 150 runs.

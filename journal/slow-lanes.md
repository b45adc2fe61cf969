# When every lane is slower than its ratio says

Date: 2027-01-08 · Kind: decision · Crate: planner · Status: stands

## The problem

[On real machines](the-target-on-machines.md), `large-calm` missed the minute with 61 to 68 runs a block, where 44 were planned. Lanes there got only part of a core. A ratio measures CPU time, so the forecast did not know.
Every seat looked overdue, idle lanes stood in, and those runs took more of the CPU that was short. Lateness forgave a delay that all shared, but hedges did not.

The scenario setting `hardware.core_share` reproduces it. All figures here are simulated unless they say otherwise.

## The design

Each reading states its run's time, and the forecast knows how much lane time it had credited to that seat when the answer came. `drag.rs` fits *time taken = run × stretch + delay* to those pairs.
It uses only the sign of each error, so it follows the median answer, and a third cannot move it out of the honest range. Longer runs than usual move the stretch, and shorter ones the delay.
With a share of 0.5 it read 1.6 after four seconds of load, and then stayed between 1.9 and 2.15.

The two parts are apart because they call for different things. A stretch uses up lanes and must shut the door sooner. A delay uses up nothing.

## What each change gained

Cells are runs a block, and the p99 waits in seconds of disputed / undisputed blocks. `realistic` is the median of 8 seeds, and `large-calm` the worse of 2.

| | `realistic`, share 1 | Share 0.5 | Share 0.33 | `large-calm`, share 0.6 |
|---|---|---|---|---|
| Before | 38; 6.5 / 2.9 | 78; 13.3 / 6.2 | 113; 38 / 27 | 80; 24 / 9.9 |
| The forecast learns | 38; 6.6 / 2.9 | 47; 11.4 / 5.6 | 51; 21 / 11 | 54; 20 / 10.0 |
| **And "prompt" follows the median lane** | 38; 7.1 / 2.9 | 39; 12.1 / 5.9 | 42; 21 / 12 | 45; 19 / 9.9 |

The first column's disputed waits differ by chance: their pooled p99 was 7.1, 7.3 and 7.1 s.

A true forecast alone let the loop in by another door. No wait under 1.4 `back_limit` is worth a further run, so once most lanes were known to miss that, the planner passed over many of them.
That time now grows with the median lane's. It also mended two older scenarios: `crowded-lanes` went from 50 runs a block to 39, and `unpinned` from 51 to 40. Their undisputed p99 rose by 0.4 and 0.5 s, of which about 0.15 is the slower pace.

Answers that all take a second to reach the log drew 70 runs a block, and now draw 38. `crates/testnet/tests/slow_lanes.rs` has that case and a share of 0.33, which took 134 runs before.

## What to know

- On machines with whole cores the stretch wanders up to 1.16, probably since waits for a lane are forecast only roughly. So one under 1.25 counts as none. That also keeps the plans of restarted nodes equal to the others'.
- I did not try a cap on hedges. It would leave the door and the crews with a false forecast.

## On real processes

150 validators with a share of 0.4 ran for a minute on one busy host, once with each planner. A block took 86 runs and 66 entries before, and 46 and 41 after. The p99s were 14.6 / 12.2 and 13.8 / 11.2 s. The two builds also differ in the node's code.

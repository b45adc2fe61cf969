# Leaders choose windows by their queues

Date: 2027-01-10 · Kind: decision · Crate: planner · Status: stands

## The problem

With [a list in use](tosses.md), the backlog of `world-outage` still hardly shrank. In the simulator the quicker half of the machines spent 65 to 70% of their lanes on seats, and the others 80 to 90%, with about 15% for disputes on top.
The median queue was 1 s, and the 99th percentile 5 s. A block needs 44 machines, so it waits for about the 97th percentile.

Neither earlier tool could move more work. The dead take 275 of a list's 341 places. Passing over a slow machine in a list's walk takes 4.4 further runs, of which nearly two fall on other slow machines.

## The idea

A height has 33 windows, and [the bound](windows.md) already grants liars every one. So whoever chooses among them adds no try. Of a window's 44 machines, 11 ± 3 are among the slowest quarter, and using the better windows more often moves about a fifth of those machines' work at no cost in runs.

## Options

These are simulated p99s in seconds, disputed / undisputed, in the short outage, on one seed that I tuned on. A difference under a second is noise. The last column is the number of open blocks 18 s after the cut, where 250 is usual.

| The leader names | p99s | Still open |
|---|---|---|
| Nothing | 6.5 / 6.6 | 1,050 |
| A set of windows, at least a third, which blocks take by turns | 5.8 / 6.0 | 690 |
| The same, leaning to fewer windows, with a hold at the door | 4.9 / 8.4 | 1,250 |
| The same, leaning to more | 6.3 / 5.5 | |
| A window for each block, for the least sum of the queues' squares | 5.7 / 6.1 | 590 |
| **The same for their cubes** | 6.4 / 5.1 | 510 |
| The same for their fourth powers | 5.9 / 5.3 | 610 |

The first row is from before the silent were named at once. I had expected fewer windows to be better. But a height's 80 blocks then fall on a third of the machines, and that burst is itself a queue. [A patch](choosing-windows.patch) has the sets.

## What it gains alone

| Undisputed p99, by seed | Without | With |
|---|---|---|
| The short outage | 5.6, 8.0, 5.1, 8.5 | 4.8, 8.2, 5.3, 9.3 |
| The same with 10% more blocks, for 55 s | 8.6, 8.8 | 6.6, 6.2 |

**At the scenario's own load it gains no p99,** which the first ten seconds set. It adds capacity, so a backlog shrinks where it used to stay or grow. I kept it because real lanes have less to spare than simulated ones: 1,023 real validators delivered about 216 of 250 blocks a second with the toss alone.

## What it costs

- **A lying leader can choose badly.** So no window takes more than three times its share of a height's blocks by choice. In `world-third`, censors who crowded their blocks into 11 neighbouring windows raised the undisputed p99 from 3.1 to 3.2 s, on one seed.
- **Always choosing kept liars from being flagged.** Leaders avoided the windows of those whom they had written off, and a story in which a third understates its readings failed. So leaders choose only while over two-thirds of the validators have full lanes.
- A batch has one more byte for each block, and its leader makes about 110,000 multiplications.

# A change of speed in mid-block made a 4 s block read as 0 ms

Date: 2027-01-09 · Kind: decision · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes of `9accc8ae`. Ten honest machines were each throttled fivefold
about half of the time, and 12 of 12 blocks of 4 s were accepted.

## The cause

Three things added up.

1. Between probes a run went on for up to a third of its time so far, and all of that was divided by the mean of the two probes.
2. The filter across slices compared each slice after dividing it by the *last* probe. Slices between a speed-up and the next probe looked five
   times quicker than the rest, soon held a third of the steps, and became the calm pace. Four fifths of every other slice was then noise.
3. With even units neither that filter nor the one inside a slice had a cap, and a negative length was rounded up to zero.

The filter lived in the stopwatch, which never learns the probe *after* a slice. The simulator replaces the stopwatch, so it never ran the filter.

## The options

| Option | |
|---|---|
| Only cap the discount | Leaves cause 1. One speed-up makes 800 ms read as 500, which the test had been loosened to allow |
| Probe at a fixed interval | By arithmetic: at a CPU share of 0.005 a probe is affordable once in 1.1 s, or 5.5 s while throttled, and a whole fast spell fits between two slow probes. Not built |
| Run again after a jump of the probe, as 0.4.0 did | A machine whose speed keeps changing never ends a run. Not built |
| Trust the pace alone: steps × the length of a step | Exact for even units, but a producer chooses uneven ones. Not built |
| **The pace says when to probe, and where between two probes a slice lies** | The probes still bound every slice, so a producer can move only a slice across which the speed changed, and only within them |

## The fix

The stopwatch now reports raw slices. `Timesheet` (`crates/execution/src/timesheet.rs`) holds them with the probes on both sides, and does all
the arithmetic, for real lanes and simulated ones alike. It compares only slices whose two probes agree. The discount has one cap for all
executors: a fifth, or 3 ms of CPU. `expect_crowding`, its field in the worker's requests and the separate path for even units are gone.

While designing it I saw that dividing by scattered probes makes noise of its own: the fastest third is then just the luckiest third. So a run is
discounted only as far as both its clock times and its divided times show noise.

My first version kept counting a run's time since its last probe across other work, and so took a few needless probes. That alone tipped seed 50 of
`a_minutes_backlog_keeps_its_minute_on_heights_of_two_seconds` to 67 s. The count was a mistake, and with it mended all 40 seeds pass. On 100 further
seeds neither 0.5.0 nor this code was late, so such a tail is rare. But it is there, and I have not traced it.

## Tests

| Test | Before | After |
|---|---|---|
| `a_core_that_is_throttled_half_of_the_time…`, 4 s on a real CPU clock | 820, 821 and 1,409 ms | Within 3 to 5 s |
| `hardware_that_changes_in_mid_execution…`, with its bound back at 700 ms from 490 | 500 ms | Passes |
| `speeds_that_last_a_few_slices…`: 600 drawn profiles, three shares, with and without fuel | Needs the new slices | 0.8 s reads 0.6 to 1 s, and 4 s reads 3.2 to 4.8 s |
| `no_reading_is_below_the_time_spent_at_the_slowest_probe…`: 600 profiles, with flicker inside slices and fuel that is 20-fold off | Likewise | Holds |

The tester's script accepted 0 of 6 blocks, with no honest vote for any, in each of five variants: as written, one speed-up, its control, a share
of 0.005, and the memory workload.

`time_that_a_later_slice_shows_to_be_noise…` used to ask that 600 ms of 1,100 be discounted. That is the bug, so it now asks for the whole of a
smaller burst, and for exactly a fifth of that run.

## Cost

- One more probe near the start of each block over 10 ms. Very uneven units without fuel can cause one for each slice, which is 3% of a lane, or
  9% where probes need a second opinion. That is by arithmetic.
- With even units, true noise beyond a fifth now counts. It can cost a vote, and no stake.

## What is left

A speed that comes and goes inside one slice, 20 ms on a whole core, is seen by no probe, and only the bound above holds.

## What it caused: a slow spell between two fast probes loses good blocks

A tester (a model that wrote none of the code) throttled four machines fivefold for 250 ms of every 400, at a share of 0.1. Up to 8 of 24 good
blocks were rejected, and none on 0.5.0. A slice is sized in units, so it can stretch over a whole slow spell. Both of its probes are then fast, its
pace is ignored, and the discount stops at a fifth.

I tried bounding a slice by all of the run's probes if its probe for each pace is far from the run's median. In virtual time, with slow spells of
250 ms, a block of 0.8 s, and a start at every 10 ms of the period:

| Period | Readings over 1.4 s | With the attempt | Middle reading, ms | With the attempt |
|---|---|---|---|---|
| 350 ms | 11 of 35 | 17 | 1,199 | 1,439 |
| 380 ms | 8 of 38 | 8 | 1,359 | 1,359 |
| 400 ms | 0 of 40 | 0 | 1,279 | 1,279 |
| 450 ms | 0 of 45 | 0 | 705 | 263 |
| 500 ms | 0 of 50 | 0 | 1,103 | 1,071 |

The middle reading is the 21st shortest. The attempt was dropped. My guess is that slices fall into step with the spells, so that all probes agree,
or the median slice is itself a stretched one. The tester's script could not decide: on a crowded host it rejected 0 of 24 twice with the attempt,
and once without.

The error goes both ways: at a period of 350 ms, and without the attempt, the shortest reading of a 4 s block was 1,846 ms.

[Speeds that flicker](speeds-that-flicker.md) has the fix.

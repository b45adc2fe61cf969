# One cap on a call's units was both too small and too large

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on the unchanged WebAssembly example. Both finds come from the cap in [cheap-openings.md](cheap-openings.md).

## How it showed

| Block | Effect | Runs |
|---|---|---|
| Valid, 0.15 s. Its loop skips a body of 210 kB, for which wasmi charges | Ten million calls, whose own cost read as over a second. It was `refused`, which breaks P7 and was new with the cap | 3 of 3 |
| Endless: ordinary arithmetic, and then the example's underpriced `hash` | Without SHA extensions one capped call took over 5 s. Honest workers were ended, and the lying backer kept its stake | 5 of 8 |

## Cause

No fixed number of units suits both, since the cheapest unit and the dearest differ by over ten million times.

## Options

| Option | Why not |
|---|---|
| Read the clock once for many calls | The executor's own cost of resuming stays, which is some 20 times the work here |
| Measure the cost of a call and subtract it | At that ratio 2% of error is the whole reading, and the lane still spends the time |
| Reprice `hash` in the example | Calls of functions with many locals are as dear, and so will something be in every real chain |
| Count the CPU of a call that is ended as the block's time, and object | It deletes both caps. But an executor that spins by a fault of its own would object, and sparing the honest comes first |
| Size calls by time, and after a hang run the block once more in short calls (chosen) | |

## Fix

A call gets more than the cap while it takes under 0.25 ms. No call of a good block can hang, since the whole block is shorter than the limit. So a block that hangs in a long call is overlong, or the machine is at fault.
It is run once more in calls of a 64th of the cap, where reading too long does no harm. A hang in a short call ends in a pass, as before.

My first version went back only to the cap after a hang. That mended the first find and left the second, which came in meanwhile.

The second version got an honest validator slashed, as a third tester showed in 3 of 3 runs. A worker slept past the limit once, in a good block of cheap units, and the rerun in short calls read 3 s.
I had weighed that coincidence and called it remote. Now only a call that *computed* past the limit earns the rerun (`one_that_slept_is_not`). A machine that spins once by its own fault needs [company for its objection](hiccups.md).

## Tests

`nor_does_the_cost_of_calls_pass_for_a_cheap_blocks_time` and `a_block_whose_cheap_opening_led_to_a_hang_is_run_again_in_short_calls`. Each failed without its half of the fix.

The tester's second script was then right in 3 of 3 runs on idle cores. It failed once on cores with four times their load: the hang took 6.8 s, and the dispute closed without that validator.

## Cost

A hostile block can cost each lane that runs it one hang, which is 4 s on the reference machine, before the lane objects. One that hangs in any call can cost two.

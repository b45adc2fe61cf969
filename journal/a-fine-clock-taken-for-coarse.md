# A fine clock was taken for a coarse one

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** the check `whole-tests`. Once, `hanging_sources_take_few_places…` got a pass where it expected a reading.

**Cause, by inference.** Lanes start only if the CPU clocks move in fine steps, and that was judged by the shortest of eight. But the process's clock also counts its other threads, so while many are busy,
eight steps in a row can be long. A stand-in then passes on every block, for as long as the node runs. That explains this failure, another, and three tests that hung. We did not log the verdict on the clock itself.

**Fix.** It takes the shortest of 256 steps.

**Tests.** `a_fine_clock_passes_although_other_threads_are_busy_at_first` fails with eight. The test alone never failed in 340 runs. With three or four copies of its whole file's program at once, 7 of about 55 runs failed or hung before, and 0 of 40 after.
Most of those earlier runs were on a busier host. Side by side it was 1 of 24 against 0 of 24, which proves little.

**Cost.** A machine whose clock really is coarse finds that out after up to a few seconds, and not a tenth of one.

**Open.** In one of those runs `new_lanes_say_one_hello…` got a further output after its hello, which this does not explain.

# A block that killed the probe restarted every worker without end

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on `35b2179`.

**How it showed.** A valid block took 4,040 MiB of the 4,096 allowed, and the probe in mid-run needed 64 more. Every lane restarted its worker eight times a second for ever, and other shards starved.

**Cause.** A death in a probe was laid on no block, and a run that is lost with its worker is begun again at once, without a count.

**Fix.** A death in a probe counts for the run under way, so the block gets its second try and then a pass, and is named. The other uncounted loop, a test block that
ends every worker, now backs off ([the test block](banned-test-block.md)). We did not count lost runs in the lane, as the tester suggested first: a flood of crashing blocks
would then make a lane pass on the good blocks that merely shared their workers.

**Test.** `a_death_in_a_probe_is_laid_on_the_block_that_was_running`, in `crates/execution/tests/isolated`. It failed before the fix.

**Cost.** None measured.

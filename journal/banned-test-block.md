# Two deaths of the worker banned the test block

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), on `35b2179`.

**How it showed.** With runs of 1 GiB each and 24 blocks at once, or with workers killed at random, a node came to pass on good blocks until it was
restarted: up to 9 of 12 were rejected as `unavailable`. One 14 s pause of the worker during the first self-test did the same, and then no node could
object, so a lying backer went free on 24 of 24 invalid blocks.

**Cause.** The supervisor booked a strike against whichever block the worker died under, the test block included, and nothing but 1,024 later deaths
cleared one. The self-test's `Fatal` was then passed up as the real block's. A stopped worker looked asleep, so a pause counted as a hang, which needs no second strike.

**Fix.**
- The test block is never a suspect, and its failure is an ordinary error of the machine, with back-off.
- A run to the end clears a block's strike.
- A worker that was stopped from outside counts as killed, not as hung.
- The same mistake hit real blocks: two deaths beside other runs, which had taken the memory, condemned an innocent one. The second strike now counts only
  with the worker to itself. Four deaths of any kind still end the tries, so that they are bounded.

The tester suggested taking a failed self-test for "no test". We did not: a lane without a test signs after a wait, so a machine whose worker keeps dying would have had the weaker check.

**Tests.** In `crates/execution/tests`: `no_number_of_deaths_bans_the_test_block`, `a_success_clears_a_strike_and_a_stopped_worker_is_no_hang`,
`a_block_that_only_dies_beside_other_runs_gets_a_try_alone` and `a_test_block_that_ends_every_worker_is_tried_with_back_off`. Each failed before the fix.

**Cost.** A block that crashes every worker may be tried four times in place of two, if other runs interrupt it each time.

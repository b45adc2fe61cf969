# One hung `release` stopped all releases

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** One call hung on two of four validators. The same data in a new slot got no fetch and no pass, and was rejected after 301 s. Nothing was logged, and nothing more was released.

**Cause.** Releases ran as one batch without a deadline, and no fetch may run beside the release of its salt.

**Fix.** Every call into a source has a deadline, which is 20 s for `release` and `held`. The source's process is then ended, so the call cannot delete a later copy. Salts are released one by one, so only one waits.

**Test.** `a_release_that_hangs_is_ended_and_its_data_can_be_fetched_again`. The tester's block is now accepted after 17 s, and the stores are emptied.

**Cost.** A `release` or `held` that needs over 20 s fails, and its data stays until a restart. An error of `held` no longer keeps a node from starting.

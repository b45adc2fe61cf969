# The fault simulation hunted a machine that had no process

Date: 2027-01-08 · Kind: bug · Crate: faultsim · Status: stands

**Found by** a sweep of new fault seeds: 30000336 broke an assertion of the simulation itself, and no promise.

**Cause.** The leader's machine had just lost its folder, and was looking for its seat. A hunt struck it, which does nothing without a process, and counted it as gone for good.

**Fix.** A hunt waits for a leader that runs. The seed passes. No strike is used up on such a machine now, so the check is a little stricter.

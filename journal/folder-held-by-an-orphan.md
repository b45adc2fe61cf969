# A prompt restart found its folder held

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a reviewer (a model that wrote none of the code), twice in 11 runs of the drill of switching on 0.5.0.

**Cause.** The child of a killed node ends a moment after it. A start waited only for that child's port, which it takes after the folder's lock, and only with `--previous`.

**Fix.** Every start on an earlier release's files waits up to 10 s for both.

**Test.** `so_it_does_if_that_child_has_only_the_folder`. With the real 0.5.0 and a lock that was held for 5 s, the node exited before, and is now ready after it.

**Cost.** A second node on such a folder is refused 10 s later.

# `--accept-loss` turned off every check

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a reviewer (a model that wrote none of the code). One node that does not answer makes an operator give that flag. It then also gave up a network that was alive, or what a better folder had, and did not say so.

**Fix.** The nodes in `--ask` are watched with the flag too. It still refuses while one goes on, or is a validator with a greater height, unless the log has forked. It prints each doubt that it overrides.
To give such a node up, an operator leaves it out. A second flag would soon be typed by habit.

**What is left.** With no `--ask`, only the folder can speak. Its doubts are printed, and overridden.

**Tests.** `accepting_the_loss_of_a_silent_node…`, and one more step of `a_network_that_runs_starts_or_holds…`.

**Cost.** With `--ask` the command takes up to 70 s, as it does without the flag.

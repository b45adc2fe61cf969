# Few checkers among many validators let a third fill a sample

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), by reading the code.

**How it showed.** `checkers=1` among 900 was accepted, and gave a margin of 7. In the test below, a third then got a block accepted by itself within 300 tries.

**Cause.** The sampling bound was checked only when the number of validators changed. The ledger also held motions only to protocol 3's limits, so one that came by the API could set what the commands refuse.

**Fix.** A new genesis file must keep the bound. The ledger refuses a motion that takes a network outside it, or outside any limit of a new network.

**Test.** `no_accepted_rules_let_a_third_fill_a_sample`, and `no_motion_takes_a_network_outside_the_limits_of_a_new_one`.

**Cost.** A network that already has too few keeps them until a motion raises `checkers`. Its next `propose --rule` must do so.

I first built the other choice: a floor under the ledger's margin, whatever the rules say. That would also have mended the networks that exist.
But it silently changed what scenarios mean, which use a small sample among 40 to 300 validators as a model of a large network. 16 of the planner's tests failed for that reason, with up to twice the runs for each block. I took it out.

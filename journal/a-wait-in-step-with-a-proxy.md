# `pending --wait` and `move` stayed in step with a proxy

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), with nginx before two validators, of which one was cut off.

**How it showed.** The change was in force after 26 s, and the command ran into its timeout.

**Cause.** Each turn read the motions and then the handovers. So the list always came from the same node, which stood still.

**Fix.** A list that has not changed costs no second request. The turns then reach every node, and once one has shown a later height, the laggard's list is refused. `rotate` uses the same loop. The commands' other loops repeat a single request.

Demanding a list as new as the last handover would not have noticed a motion that was dropped.

**Test.** `a_wait_for_a_change_does_not_stay_in_step_with_the_proxy` cuts off each of two, and each of four. It failed without the fix. The tester's case with `pending` now ends within a second of the handover, for either node.

**Cost.** None.

# An upgrade closed a browser's stream for good

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code), in Chromium, while four validators were restarted on 0.6.0.

**Cause.** A node that waits for its release or its seat has a small router of its own. That lacked the CORS headers, and the rule that turns a 503 into an empty stream. An `EventSource` gives up on a 503.

**Fix.** That router has the same three layers as the full one.

**Test.** `a_node_that_waits_for_its_release_or_its_seat_keeps_a_browser_trying_too` failed without the fix. In the tester's case all four streams now go on.

**Cost.** None.

# `client.py` gave a traceback at a proxy's error page

**Found by** two testers (models that wrote none of the code): the first with a mock proxy's 502, the second by reading that a 503 would do the same.

**Cause.** The client read every refusal as a node's JSON. The first fix excepted two status codes, and so missed the rest.

**Fix.** A refusal that is not JSON is a proxy's. The client asks again after a 429, 502, 503 or 504, and otherwise exits with the status.

**Tests.** `test_a_node_that_is_away_is_asked_again` and `test_a_proxys_refusal_is_named`. Both failed before.

**Cost.** None.

# `client.py` gave a traceback at a proxy's error page

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** two testers (models that wrote none of the code): the first with a mock proxy's 502, the second by reading that a 503 would do the same.

**Cause.** The client read every refusal as a node's JSON. The first fix excepted two status codes, and so missed the rest.

The second took any JSON for a node's, and a third tester found that a gateway's JSON then gave a traceback, where the first fix had waited.

**Fix.** A refusal without a node's `code` and `error` is a proxy's, and so is any 502 or 504. The client asks again after a 429, 502, 503 or 504, and otherwise exits with the status.

**Tests.** `test_a_node_that_is_away_is_asked_again`, `test_so_it_is_behind_a_gateway_that_speaks_json` and `test_a_proxys_refusal_is_named`. Each failed before.

**Cost.** None.

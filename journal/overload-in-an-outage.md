# `status` advised more lanes in an outage

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

A tester (a model that wrote none of the code) suspected it from the code. With two of four nodes stopped and 320 blocks sent five times, the node's outbox
filled and 576 requests got 503 `busy`. `status` then said, beside the halt, that blocks were coming too fast and that lanes should be added.

Any `busy` counted as a sign of overload. The warning is now left out while `status` names a standstill, whose ledger is out of date anyway.

Test: `blocks_that_pile_up_in_an_outage_are_no_overload`.

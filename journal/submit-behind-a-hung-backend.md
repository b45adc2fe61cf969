# `submit` took two minutes behind a hung backend

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), with nginx before two validators, of which one was paused. The verdict came after 107 s, and the command ended after 122 s, with a `--timeout` of 90 s.

**Cause.** `submit` makes eight requests in a row. The proxy gave each first to the paused node, which cost 15 s. Each stage also began the timeout anew.

**Fix.** Every command sends a second copy of a request that is 2 s overdue, and keeps the first open. A shorter read timeout would have cut off slow nodes for good.
A copy's 429 or 5xx counts only if the first fails, since the first may be its cause. The stages of `submit` share one timeout.

**Cost.** A slow node gets such a request twice. The library's client does so only on request, so load generators are unchanged.

**Tests.** `submit_keeps_the_minute_if_every_other_request_hangs` and `the_stages_of_submit_share_its_timeout` fail on the earlier program. `a_refused_copy_does_not_displace_a_slow_answer` guards the exception.
In the tester's case the verdict now comes after 25 s, and the command ends after 31 s (one run, on a crowded machine).

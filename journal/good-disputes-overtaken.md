# The planner ran good blocks' disputes out of their windows

Date: 2027-01-09 · Kind: decision · Crate: ledger · Status: stands

**Found by** a sweep of `silent-objectors` over rates of objections, made to measure the envelope. Figures are simulated.

**How it showed.** With `traffic.work = "2s"` and 30 objections a minute, 3 of 145 disputed good blocks were rejected, with 556, 588 and 600 reports. All 601 honest validators were up.
At 400 a minute none was, so no test saw it.

**Cause.** A window is renewed only when an older dispute ends. Two choices of the planner met.

- In a storm it gave no crew to a dispute that could not end by its present deadline, although a good block's deadline moves. Younger ones got crews and kept their lead.
  So a dispute became the oldest with half of its reports missing, and one window left.
- In its last 18 s it is meant to go before everything. But the seats of overdue blocks are urgent too, and were booked first. They filled the slowest lanes.

**Fix.** Only a discredited dispute is given up or overtaken, and the last chance is booked first.

| Seed 34 | Good blocks rejected | Longest wait |
|---|---|---|
| Before | 3, and 2 once disputes went by their blocks' ages | 212 s |
| No good dispute is given up | 1 | 204 s |
| The last chance goes first | 0 | 213 s |
| Both | 0 | 201 s |

The undisputed p99 stays at 23 s.

**Tests.** `a_dispute_at_its_last_chance_goes_before…` and `no_dispute_about_a_good_block_is_given_up…`, which both failed before.

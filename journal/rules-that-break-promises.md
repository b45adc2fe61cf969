# Rules that `genesis` took could break the promises

Date: 2027-01-07 · Kind: bug · Crate: protocol · Status: stands

**Found by** a tester (a model that wrote none of the code), on `35b2179`, and in part by a reviewer.

| Rules | How it showed | Cause | Fix |
|---|---|---|---|
| `floor` over 0.8 × `back_limit` | `no-quorum` with everyone up, and lying backers went free | The planner set the depth from the backers' estimate, and the ledger wanted it from `floor` | The planner uses `floor` too, also for checkers' approvals. This mends running networks |
| `backers` over `2q − n` | The same two liars got good blocks rejected without end | The bench holds at most `q − backers` | Refused |
| `overrun` = `slash_factor` × `floor` | An objection at exactly `overrun` could not be slashed | R3 is strict | Refused |
| `overrun` of an hour, or of 2^63 | Taken, though the limits say 23.5 s | Only the lesser of it and `check_limit` was bounded | Refused above `check_limit` |

The ledger judges motions by the limits, and a genesis file of 0.3.0 must still open. So that list is frozen as `validate_v3`, and the three new limits are applied by
`genesis`, `propose` and `approve`. A motion needs a quorum's approvals, so the log's own leniency does no harm. Scenarios keep the old limits: outside tools have
scenarios with three backers among four, and the audit shows what such rules do.

The tester suggested `floor` ≤ 0.8 × `back_limit`. That would refuse the default rules made ten times faster, which work once the planner is right.

**Tests.** `crates/testnet/tests/drawn_rules.rs` simulates 300 sets of rules, drawn with two-thirds of the weight on the ends of each range.
`every_promise_holds_and_every_dispute_has_its_quorum` fails without the planner's fix. `later_limits_refuse_new_rules_and_leave_a_released_genesis_valid` has the limits.

**What the draws found besides.** In 30 of the 300, lying backers go free with everyone up. 24 of those have a `depth` of about half a second or less, and the other six were not traced. On a quiet network the ledger
takes a validator that it has not heard for 12 s for dead once a dispute is three times `depth` old, which may be less than one height. That needs a change to the ledger:
`known_issue_every_lying_backer_is_punished_under_any_rules`.

**Cost.** A network of 0.3.0 whose rules miss a new limit keeps them until a motion mends them, and its next motion on the rules must.

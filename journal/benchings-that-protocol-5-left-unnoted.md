# `explain` guessed at protocol 5's benchings

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), as [what an earlier fix left open](benchings-without-a-quorum.md).

**Cause.** Protocol 5 benched by a block's class, which its verdicts do not keep. Where no lane's report showed the class, `explain` and the block's page gave a guess as a fact.

**Fix.** They retell the verdict under each class that it allows, and name those for whom the result differs as uncertain. That applies only if the headers before and after the verdict allow protocol 5. What the ledger decides is unchanged.

**Tests.** `a_dispute_of_protocol_5_is_retold_rightly_or_not_for_sure` replaces the expected failure. It runs 144 stories on that protocol's own ledger, and demands that every mistaken validator is named. `a_benching_that_protocol_5_may_have…` runs the command, and failed without the fix.

**Cost.** A verdict does not name its protocol. So some of protocols 4 and 6 are called uncertain too, where no handover tells them apart. After an upgrade by a restart, that lasts until the next handover.

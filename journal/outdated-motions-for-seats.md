# An outdated motion for a seat outlived the upgrade

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** On real processes. Under 0.5.0 a motion to give away or vacate a seat lacked one approval, and a quorum then restored that seat's keys. After the upgrade one late approval expelled the rescued operator. A motion to retire a shard likewise outlived a newer producer.

**Cause.** [The check against the handovers](outdated-before-the-first-block.md) looked only at motions for producers. The check against changes that have passed but are not in force also left these three kinds out.

**Fix.** Both cover them. The batch's mark is the same byte, and now drops every open motion that is about a shard or unseats an operator.

**Test.** `so_is_one_that_would_expel_a_rescued_operator_or_retire_a_new_producer`.

**Cost.** Current motions of these kinds go with an outdated one, and a lying first leader can drop them. A handover does not say whose motion changed a seat's keys or address, so the holder's own change drops a rescue too, this once. All can be proposed again.

**Rerun.** What first showed it passed once on real processes after the fix.

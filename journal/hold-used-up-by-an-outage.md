# An outage used up the hold

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), after another had listed it as a lead. Three of four went
back to snapshots, and lost their network for 35 s a second after they started. They then had no hold, and a served
verdict was replaced before the witness started 8 s later.

**Cause.** The 30 s counted from the first answers, so that a slow joining costs no extra time. Those never expired. The
same happened if the outage, or a pause, began inside the hold.

**Fix.** A peer that still listens and then is silent for 10 s counts from its next answer. The hold's clock stops during
a pause of over 10 s, and once no view has ended for 10 s beyond twice the allowance.

| Option that lost | Why |
|---|---|
| Always count from the joining | On slow links and among many, joining takes long, and the minute has no room for both |
| Give the whole gap back once it passes 10 s | A slow first term would cost a sudden 10 s. As it is, an outage takes about 10 s of the hold |

**Tests.** `an_outage_or_a_pause_of_all_three_does_not_use_up_their_hold` forks without the stopped clock, and
`a_quorum_that_meets_for_a_moment…` has the first case. The tester's script now ends with a wait.

**Cost.** After an outage in a hold, the rest of the hold is still to come. That is no more than a cold start takes.

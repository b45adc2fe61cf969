# `status`, the metrics and `explain` gave false causes

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code).

## Validators that were back stayed `absent`

Two of seven were down during 30 s of blocks, and came back to a quiet network. For as long as anyone watched, `status` failed with "its answers are not reaching the log", though nothing had asked for any.

A hello was due once in a validator's life, and leaders name a validator until it has answered in time. So nothing could show that it was back.

| Option | |
|---|---|
| Do not warn while it owes no answer | Hides a dead validator on a quiet network from the alerts |
| One hello at each start | It is absent again 12 s later, since leaders still name it |
| A hello whenever it is absent | A hello also clears its debts in the planner, so a lane that has stopped working would look alive under load |
| The same, only while no block is open (chosen) | One entry every 12 s for each such validator, on an idle network |

The ledger takes a hello only after 12 s of silence, so the flag would flicker. The API therefore shows it after 24 s, and an absent validator is flagged up to 12 s later than before. The planner's own notion is unchanged.
The test is `a_validator_whom_leaders_skip_says_hello_…`.

## A rebuilt node showed an old slash as new

While it caught up, `lattice_own_stake` was the genesis's, and then fell: the condition of the critical `LatticeSlashed`. The counters also took in the alarms that it replayed.

The stake is now NaN until the node is ready, and heights up to that point are not counted. I first left the series out, which broke a reader that expects it. I checked the metrics, and not Prometheus itself.
So a node no longer counts what happened while it was down; the others do. The test is `a_node_that_has_caught_up_counts_only_what_is_new`.

## `explain` never mentioned the bench

The guide sends a benched operator there, and it said only "was not slashed". It knew R3 alone. It now applies the ledger's own `sanctions` to the reports, and prefers such verdicts in a file.
Protocol 2 had another test for an opener, so that one ground is not retold for its verdicts. The test is `a_benching_without_a_slash_is_explained`.

# A dead peer used up the hold

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code). Six of seven went back to snapshots. Four started, a fifth
ran for 1.5 s, and the sixth came 35 s later. The four had no hold, and a served verdict was replaced before the witness
started 10 s after that.

**Cause.** The hold counts from when a quorum was up. A peer's presence expired only when that same peer answered again,
and only if its last word was that it listened. So one that died counted for ever, and so did one that had vouched.

**Fix.** The presence of every peer that has not joined expires, and is checked when the hold is dated. That takes 10 s.
Those that have vouched are asked eight at a time, so they get 10 s for every eight peers. If no one answers for 10 s,
all expire.

| Option that lost, by argument | Why |
|---|---|
| Expire only those that listen | A peer that dies just after it vouches does the same harm |
| 10 s for all | Among many, living peers are asked less often, so ordinary holds would end later |

**Tests.** `a_peer_that_answers_once_and_dies…` and `an_outage_between_vouching_and_joining…` failed before the fix.
`peers_that_are_seldom_asked…` passes before and after. In the tester's script all five now hold, and it ends with a wait,
as its control does.

**Cost.** A node that joins after its first quorum has broken up holds for the whole 30 s. No network of 900 was run.

**Still open.**

- A death or split that is shorter than that patience still counts toward the hold. Among more than nine this can exceed
  10 s, if it begins between vouching and joining (`known_issue_a_split_of_many…`).
- Founders that all go back to before their first votes have no hold, though a validator has been added since
  (`known_issue_founders_wait…`). They look like a new network, so a fix would hold every launch for 30 s.

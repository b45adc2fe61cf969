# Taking the plan out of the hashed state

Date: 2027-01-06 · Kind: decision · Crate: planner · Status: stands

## Problem

Consensus hashed the crews and forecasts, so changing a fraction in them meant a new network. One policy lay in four
enums and three crates. "Enough reports" was `q` + 20 for lanes and `q` + 18 for batches, and the batch counted every
copy of a report toward its 18, so copies pushed honest reports out.

## Options

| Where the plan lives | |
|---|---|
| Worked out anew from each ledger | Crews would change at every height, and lanes would drop half-run blocks. A stall is only seen across heights |
| In each lane, from the ledgers that it is shown | A lane skips heights, so nodes would differ all the time |
| **Beside each height's ledger, unhashed and unstored** | Nodes that follow the log agree. One that starts from a snapshot differs for a while |

Only the last was built. The planner forgets everything whenever no dispute is open, so that a restarted node soon has the
others' plan again. It must then learn anew which lanes stall, but a lone dispute takes every idle lane anyway.

## What it made cheap

These were tuned without touching the hashed state. The worst p99 from submission, three seeds of `mixed`, with the `K_`
variables of commit `4fbd77f`:

| | `mixed` |
|---|---|
| Depth 2.5 s, head start 1.8 s after the draw | 11.7 s |
| Head start at 1.25 s | 12.7 s |
| And a depth of 2 s | 9.9 s |
| **And a depth that follows the claims** | 9.2 s |

We expected the earlier head start to help alone, and it did not: on six seeds with the final depth it left the wait from submission
at 9.6 s, and took 0.35 s off the wait from the opening. The depth never falls below 1.6 s. Otherwise backers who claim 100 ms
could have a good block stopped unfinished, which would clear a false objector.

In a flood of runaways, checkers who kept their priority used all the lanes on disputes that were shed: 16 of 1,200
were punished. Releasing them once the opener is borne out gave 46, against 14 in protocol 1.

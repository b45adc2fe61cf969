# What a leader logs when it cannot log everything

Date: 2027-01-05 · Kind: bug · Crate: planner · Status: stands

## Problem

When compilers took over half of the host, `steady` did not slow down: it collapsed, and would not have come back.
Heights took about 3 s, so good blocks reached their age limit and became disputes. Each cost 900 reports in place
of 33, batches stayed full at 1,500 entries, and those took longer to check than the engine's timeout, so 35 terms
were abandoned with all their work. 575 blocks were disputed where the scenario called for 24. The leader took
entries from each peer in turn, so a routine report waited behind its author's dispute reports.

## Changes

| Change | Reason |
|---|---|
| Routine entries first, then disputes from the oldest | Breaks the loop: routine work is 260 entries a second and always fits |
| After a height slower than 1.5 s, smaller batches, down to 600 | An abandoned batch is pure loss |
| Reports beyond a quorum and a small margin fill a batch only up to 500 entries | They are a third of a dispute's reports, and change no party's outcome |

`cheap-storm`, 900 processes, shortened, with compilers running beside both runs:

| | First two changes (80 s) | All three, and the faster Ed25519 (100 s) |
|---|---|---|
| Dispute wait p50 / p99 | 30.5 / 37.9 s | 12.8 / 27.5 s |
| Bad blocks punished | 57 of 60 | 80 of 80 |
| Good blocks rejected, `no-quorum` alarms | 22, 25 | 0, 0 |

The second run also had a quieter host and link-time optimization, so the table overstates what the third change
does alone. The first is `528db3e` with the storm rules merged.

The price: under load, a lying witness whose report comes late is not logged, and so not slashed. Its lie has no
effect either. If the first quorum does not settle a dispute, the next batch takes every report.

## Not chosen

- Longer timeouts would let big batches through, but every dead leader would cost more.
- Stopping log time while batches are full would keep blocks from ageing, but lets a leader with a full batch of
  its own stall every window.

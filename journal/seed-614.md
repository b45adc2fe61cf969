# Seed 614, and a call that was partly undone

**Found by** the check `fault-seeds`: a wait of 60.4 s, after a hold and behind 38 s of work.

**Cause.** A bisection led to `f08cfcd2`, whose extra call in 0.5.0's form moves the simulation's timing. The lateness itself is not traced.
Our first guesses were wrong: the dispute for a lone vouch, the hold's clock, and the receipts on disk.

| Option | Result |
|---|---|
| No such call if the genesis is of protocol 6 | No change, since the simulation's is of protocol 3 |
| **None before a handover, unless the node's own lock is of an old protocol** | The longest wait is 55.4 s, and the recovery takes 59.97 s |

**Cost (open).** That reopens a fork: an upgraded witness at an unannounced address is not heard by a restored quorum of 0.5.0.
Its story in `lab/switching/mishaps.py` is expected to fail. P2 comes before P5, so this trade is the wrong way round.
The call should return, and the seed's lateness be mended.

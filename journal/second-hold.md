# A late node's handover started the hold again

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code). Only the leader had an era's last finalization when the power
failed, and it booted 31 s after the rest. A tiny block took 62 s.

**Cause.** A holder that enters an era must join anew, and it forgot its hold as it did.

**Fix.** The end of a run's first hold is kept, and no later one ends after it. A witness has had that time.

**Test.** `a_handover_that_comes_late_in_a_hold_does_not_begin_another`.

**Cost.** None.

# A restarted leaver took its successor's port

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), in 0.5.0, by following the walkthrough on one machine.

**How it showed.** After a seat had changed hands, all five nodes restarted with their usual commands. The leaver bound the newcomer's address, and whichever came second exited.

**Cause.** Without `--listen`, a node took the present address of the seat that its key had once held.

**Fix.** A node whose keys no longer hold the seat reads the handovers, and takes the last address that the seat had under its own operator. That also gives the leaver of an added and vacated seat an address.

**Test.** `a_leaver_keeps_its_own_port`. **Cost.** Such a start reads every handover.

# A running laggard dropped the witness's lock

Date: 2027-01-08 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on `aed5faa`.

**How it showed.** Validator 2 had been cut off, running, since the snapshots of 0 and 1. An era ended. Then 0 and 1 went back, and 3 lost its folder and reached only 2. They replaced a verdict.

**Cause.** Only a joining node looked at [a lock](dormant-witness.md). So 2 neither checked it nor passed it on.

**Fix.** A node also heeds locks while its log has stood still for 3 s, and drops the proof when the log moves, since then its era had not ended.
Heeding them always lost: a healthy network would spend pairing checks on strangers, and keep passing on the lock of a history that it has given up.

**Test.** `a_laggard_that_has_kept_running_passes_the_lock_on` failed without the fix. On real nodes the three now wait for history.

**Cost.** A stranger can make a node whose log stands still do eight more pairing checks a second.

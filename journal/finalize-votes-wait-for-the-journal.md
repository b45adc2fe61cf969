# A voter's folder did not show what it had helped to make final

Date: 2027-01-09 · Kind: decision · Crate: node · Status: stands

**Found by** the fix in [served-before-its-certificate.md](served-before-its-certificate.md), which left it with a failing test. The power fails just after a verdict is served.
If the serving node's folder and every voter's record are lost too, continuing drops the verdict.

**Cause.** Before a finalize vote, the notarization was synced only to the signing record.

**Fix.** A finalize vote that would make verdicts final leaves only once the journal has synced that notarization.

| Option | Verdict |
|---|---|
| A sync of its own | With syncs of 2 s a busy height would take 6 s in place of 4, by arithmetic. Not run |
| Both syncs at once, on two threads | Free only on a disk that overlaps them, which the simulation would have to assume |
| Share the sync before the next notarize vote | Chosen. The vote waits for that at most as long as a sync takes, and only where links or disks are slow |

**Test.** `a_voter_s_folder_alone_keeps_what_another_node_has_just_served`, which was expected to fail before.

**Cost.** A verdict comes about one sync later, by reasoning. On four real nodes with a verdict at every height, a node's syncs for each height rose from 3.13 to 3.72, in one run of 40 heights each.
The two builds differed in other fixes too. The simulation's tests of slow disks pass unchanged.

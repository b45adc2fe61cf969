# An upgrade waits beside a lost folder and a backup (open)

Date: 2027-01-09 · Kind: bug · Crate: node · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes, in 3 of 3 runs.

**How it showed.** All four validators restart from 0.5.0 on 0.6.0. One has lost its data folder but has its signing record, and another is on a backup.
Three have their own records, yet the network waits until `lattice trust` is run on the first.

**Cause.** Our own fix `d74d9e9c` (rule T8). A node without its folder cannot tell whether 0.5.0 was in a hold, where it may have backed a rival.
So it doubts its record if it and the rolled-back nodes number `2q − n`.

**Why the fix stays.** Without it a verdict can be replaced, which is worse than a wait that one command ends. We tried no mend.
One to try: peers that kept their folders know that there was no hold, and could say so.

**Test.** `known_issue_an_upgrade_goes_on_beside_a_lost_folder_and_a_backup`. It has replicas only, and its peers were in a hold, where the tester's were not.

# `genesis --continue` refused the folder that the runbook picks

Date: 2027-01-10 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** The data folders went back to backups of different heights, and the records survived. After a minute all nodes showed one height. The command refused seven of nine folders, since their own nodes held more.

**Cause.** Fetched heights without verdicts are synced only by the next vote. A node that cast none synced once a view had lasted 6 s. But these nodes had joined, and kept ending their views.

**Fix.** It also syncs once it has made no sync for 6 s.

**Options.** The tester suggested a sync whenever nothing has become final for 6 s. That is true of most of each hold, and would add up to ten syncs a second to those of the votes.

**Cost.** One sync in 6 s while the network waits.

**Test.** In `the_folders_of_nodes_that_wait_for_history_hold_all_the_heights_that_they_show`, the folders had heights 2, 10, 14 and 22 without the fix, where the last node showed 22.

# A leaver's folder lacked the last height that it showed

Date: 2027-01-08 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), in 1 run of 2.

**How it showed.** `genesis --continue` from a running leaver's folder refused, since that very node held one height more.

**Cause.** A finalization reaches the journal with the next vote's sync, and a leaver never votes again. The sync for nodes that stand still ran only in the ordinary loop, and not in that of a dormant node.

**Fix.** A dormant node syncs what its journal still buffers. That happens once, since the journal does not grow. Looking for the anchor among the handovers too would have mended the command, and left the folder behind its node.

**Test.** `a_leavers_folder_has_the_last_height_that_it_shows` found height 254 for 256 without the fix.

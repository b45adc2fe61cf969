# A running node never read its latest handovers again

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code). After two changes, one bit flipped in each node's `handovers`: the first handover on two nodes, the second on the others. No node noticed. After a joint restart nothing was final for 65 s, though each handover had two sound copies.

**Causes.** The scrub read only handovers that the index lists, and up to 255 parts are not listed. And a node that had fetched a damaged handover did not read on in its own file, so the only sound copies of the next one went unused until another restart.

**Fix.** The scrub reads every saved handover. One that is not listed is still in memory, so the node writes it again and needs no peer. A save reads on behind what it wrote, as a start does.

**Tests.** `a_handover_that_the_index_lacks_is_scrubbed_and_written_again_from_memory` and `sound_handovers_behind_a_damaged_one_count_once_that_is_fetched`. Both failed before. The helper `complete` in that file now asks after each save which handovers are missing, since a save can find more.

**Cost.** Up to eight small reads a second on a network with few changes, and one more read at each handover.

# Two open bugs with rotated keys

**Found by** a tester (a model that wrote none of the code). No fix has been tried for either.

**A stale `.pub` file.** `rotate` replaces the key file and leaves the public one. A fresh start now takes a new genesis, which is made of public files, so it seats the retired key. The node then exits, or runs on a key that may have been stolen. `rotate` should write the public file anew. The test is `known_issue_a_rotation_renews_the_public_key_file`.

**A node without its seat serves no handovers.** Of three running nodes, two had damage in the first handover. The third had it in the second, which names its key, so it stayed in `find_seat` and gave no one its sound first handover. Nothing was final in 65 s. The cause is read from the logs. It should answer calls while it seeks. The test is `known_issue_a_node_that_lost_the_handover_of_its_key_serves_the_earlier_ones`.

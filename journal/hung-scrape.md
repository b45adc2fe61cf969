# One scrape on a hung volume silenced the API

Date: 2027-01-08 · Kind: bug · Crate: api · Status: stands

Found by a tester (a model that wrote none of the code). With the data folder on a FUSE mount that had stopped answering, one read of `/metrics` left `/health`, `/v1/status` and an open stream hanging for over 40 s.

`/metrics` asked for the files' lengths on the only HTTP thread. [hung-read.md](hung-read.md) guessed that this needs no disk, which holds only for a local one.
The lengths now come from a reader of their own. A scrape waits 1 s for it, and then leaves the gauge out. A hang holds one thread, however many scrapes come.
Moving the whole route to a reader lost: `LatticeFrozen` needs the scrape to be answered.

The tester also suspected `lattice status` in a hang's first 10 s, when the node is not yet `frozen`: it asked for a standing that reads the disk, and exited 3. If that request fails it now reads the status again, and shows a node that has frozen meanwhile.

Cost: two thread switches a scrape.

Tests: `metrics_do_not_wait_for_a_disk_that_hangs`, `status_shows_a_node_that_freezes_while_it_is_asked`.

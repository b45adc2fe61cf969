# `trust` on a container's host did nothing

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** It said that the record now counted as intact, and the network went on waiting.

**Cause.** A record names its file and `/etc/machine-id`, which the host has and the image lacks.

**Fix.** `trust` and `reset` name only the file, and the node adds its machine at its next start. We did not leave a mark that names nothing, since a backup made before that start would then pass as trusted for ever.

**Test.** `a_commands_word_holds_in_the_nodes_container_but_not_in_a_copy`.

**Cost.** None.

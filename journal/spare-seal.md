# A spare seal put a node in doubt at every start

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), 2 times of 2.

**How it showed.** The record's volume was full during one start, so [the seal](missing-stamp.md) went into the data folder. That folder was later moved by a copy. From then on every start called the record a copy, even after `trust`.

**Cause.** Every seal had a say, but only one was made anew.

**Fix.** A node seals in the best place that it can write, and deletes the seal and stamp of any other. `trust` and `reset` leave the seal where it is, since on a container's host they see other mounts.

**Tests.** `a_spare_seal_in_the_data_folder_accuses_the_record_only_once` and `a_seal_that_went_to_the_data_folder_comes_back_with_the_node_and_not_with_a_command`.

**Cost.** None.

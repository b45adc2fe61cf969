# A key on ramfs got its record there

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), 2 times of 2.

**How it showed.** A reboot of all lost every record, and the network waited for `trust`.

**Cause.** The file systems that [do not last](lost-records.md) were tmpfs and overlayfs. Stores of secrets use ramfs, which is never swapped.

**Fix.** It is in the list. A record that is there already stays until the next reboot, so reboot such machines one at a time.

**Test.** `a_key_on_ramfs_leaves_the_record_to_the_data_folder`.

**Cost.** None.

# Taking a continued genesis file erased what lay in and beside the record

Date: 2027-01-09 · Kind: decision · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), in 0.5.0. The only survivor had one wrong bit in
`data/handovers`. `init` emptied the whole copy beside its record, and no node could prove the era again. The tester also
saw one start under the new file wipe an intact record, and read that another seat's `--signing-record` would be wiped.

**Cause.** Leaving a history was a `reset` of the record, done before anything checked whose it was.

**Fix.** The copy of the handovers stays unless the anchor rules it out. Its readers already skip those that were given
up. The record's seat is checked first. Its votes are copied to `record.left-…` in the data folder, on which `trust`
works if operators go back.

Renaming the record would have kept it intact, with no need for `trust`. But a file that can come back intact by itself
can also come back stale, and a record that is a mount point cannot be renamed.

**Tests.** `the_last_whole_handovers_are_kept…` and `taking_the_new_file_wipes_no_other_seat_s_record…`, in
`tests/cli/continuing.rs`.

**Cost.** 12 kB in the data folder, and one more reading of the handovers, for each continuation.

# One unreadable sector of the record stopped every start

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), 2 times of 2.

**Cause.** The record has two copies, each in a sector of its own, but the file was read whole.

**Fix.** Each sector is read alone, and one whole copy will do.

That was not enough, as another tester showed on ext4: both sectors lie in one 4,096-byte block, and Linux fails them together. A record that gives `EIO` now counts as damaged, so the node rejoins from doubt.
It is cut to nothing before its first save, since a write to part of a block reads the rest. Any other error still stops the node.
Putting the copies a block apart would have kept the record, for a new format and a second block in every vote's sync.

**Test.** `one_readable_sector_will_do` and `a_record_whose_block_is_unreadable_counts_as_damaged`.

**Cost.** An `EIO` that would have passed now costs the record, if the write after it succeeds.

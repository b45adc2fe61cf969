# Nodes that could not start again

Date: 2027-01-07 · Kind: bug · Crate: cli · Status: stands

**Found by** testers (models that wrote none of the code). None of the fixes changes a format, or costs measurable time.

| How it showed | Cause | Fix |
|---|---|---|
| After a rotation, one flipped bit in `handovers` gave status 2, "not the key of any validator" | Only the lost handover named the key | The node asks its peers, as with `--join`, if that file has a broken tail or the journal has reached a later era. It logs the damage |
| The same after a flipped bit in `handovers.redb` | An unreadable register of keys passed for "no seat" | The index is verified as it opens ([lost-index-writes.md](lost-index-writes.md)) |
| One unreadable sector in either journal gave status 3 at every start | A read error was passed up, where other files count it as damage | The page counts as damaged, never as torn, and is written over |
| Root ran `--print-config`, and the service could no longer open its folder. Beside a running node it exited 3 | It opened the folder as a node does, which makes files and takes the lock | It reads through a view that cannot write. Errors now name the file |
| Under an EROFS root: "Invalid argument" | The folder's parent was synced, which such file systems refuse | That answer is accepted: no new name can be there |
| SIGHUP killed a starting node, and SIGTERM gave no status 0 | The handlers came after the genesis and the handovers were read | They come first |
| At `RLIMIT_FSIZE` the node died without a word | SIGXFSZ | It is handled, so the write fails and is named |
| One EIO on the key or the genesis gave status 2, which the systemd unit never restarts | Every error in reading them counted as bad input | Faults of the machine give 3. A missing or forbidden file still gives 2 |

Testers suggested joining whenever the folder belongs to the network. A mistyped `--key` would then wait for ever where it now fails at once, so the node wants evidence that handovers are lost.

Giving up a journal's page gives up the batches after it. An error that passes, as on storage that several nodes share, must not do that, so a page is read twice.

**Tests.** `tests/cli/repairs.rs`; `an_unreadable_sector_of_a_journal_is_damage_and_is_written_over`; and a sync of `/proc`, which answers as EROFS does.
The tests of signals give the node a named pipe as its genesis, so they need no timing.

## What stays

Damage to the journal's very last batch still passes for a torn write, unless the sector is unreadable. The two leave the same bytes, and telling them apart takes a second
sync for every vote ([storage.md](storage.md)). The signing record still holds the vote, so the node is like one restored from a backup a moment old.

# Backups of earlier releases passed for intact

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** the authors, who kept it as a limit. A tester (a model that wrote none of the code) showed it, and another found a second way: a backup of the data folder alone, made by 0.3.0 just after the upgrade.

**How it showed.** Three of four were restored while the fourth was down, and replaced a verdict.

**Cause.** Records of 0.2.0 name no file, and 0.1.0 kept none. All nodes upgrade at once, so a nameless record, or an old journal with no record, was believed. 0.3.0 left no trace of its own in such a journal.

**Fix.** They are believed at once only if the file's times show that it was written where it lies: over more than 0.5 s, and with no change since. `tar`, `rsync` and `cp -a` set the time of the last write, which is a change, and plain `cp` writes at once.
Otherwise they count once all `n` have answered, so that any peer that has seen a later vote is heard. The first start syncs a record into the journal, which then never stands in for a signing record again.

That test of the times missed [restores in place](backups-in-place.md).

**Test.** `backups_of_earlier_releases_wait_for_all_validators_and_their_originals_do_not`.

**Cost.** An upgrade on copied or `chown`ed files needs all validators, or `trust`. Two tests that started three of four from an archive did exactly what the bug did, and now give the files the times of originals first.

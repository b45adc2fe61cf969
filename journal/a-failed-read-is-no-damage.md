# A failed read is no damage

Date: 2027-01-10 · Kind: bug · Crate: store · Status: stands

Two testers (models that wrote none of the code) took away the nodes' file descriptors for two seconds, while one client asked for a block. That request reached every holder, each gave up its sound file,
and all answered 503 until a restart. A file with real damage was never mended, though a comment said so.

## The cause

The folder called any failed read damage, and only a write undid that. The carrier kept its own list, which it forgot after a minute, and mended only files that the folder still had.
Its tests passed because `MemoryFolder` went on having a damaged file, which the real folder does not.

## The fix

Only the folder judges. Wrong bytes and "not found" are damage. After any other error the file is still held, and the carrier tries it again a second later, while it asks peers.

We first meant to record nothing for such errors. But a bad sector fails for good, and that copy would never be replaced. So an unreadable file is owed too, and the first step of its fetch is to read it again.
The same step brings back a file whose volume was away for a moment.

The carrier's mending is deleted, since [the owner](one-owner-for-kept-bytes.md) fetches whatever is unsound. `MemoryFolder` now drops a copy with wrong bytes, as the real one does.

A scrub reads all files in turn, at 4 MiB/s and at most every 20 s, and lists the folder. Twice that pace would cover the target's 25 GB within `data_kept`, but 150 nodes on one host would then spend a core on hashing.
So at the target a pass takes 100 minutes, and only the listing sees every file in its time. Reads may come from the page cache, so rot shows only once that has let go.

## Tests

`reads_that_fail_for_a_while_on_every_holder_lose_nothing` and `damage_that_no_one_reads_is_found_and_mended` both failed before, on real folders.

# A node took its own record for rolled back

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), 4 times of 4, and once in a random run. No file had been touched.

**How it showed.** A node joined, saw the era end before its first vote, and stopped. At its next start it logged that an old disk had come back, and a restarted bare quorum waited.

**Cause.** Joining raises the record only in memory. Entering an era built a new overlay, which took that record for the one on disk, and sent a [mark](rejoining.md) for a view that the disk had not reached.

**Fix.** The new overlay keeps what the old one knew of the disk. A mark also waits for a vote in the present era, for [another reason](stopped-quorums.md).

**Test.** `no_mark_names_a_view_that_the_disk_has_not_reached`.

**Cost.** None.

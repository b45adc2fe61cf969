# A folder of an earlier release did not start without its journals

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a reviewer (a model), by argument. It showed on real processes, with folders of 0.2.0 and 0.3.0.

**How it showed.** Both journals were deleted before the first start on this release. The node exited with 3: "data holds a `index.redb` that no node wrote".

**Cause.** A folder was known for a node's by a journal or by [its label](empty-lock-file.md), which earlier releases did not leave.

**Fix.** The index is a third proof. Since 0.2.0 each of its sectors has a checksum of our own, which no other program's file passes.

**Not closed.** The index of 0.1.0 is a plain redb file, and a file of zeros may pass for its first verdict. Such a folder without journals is still refused, with the reason, and its node starts once it is deleted. To take a stranger's folder would be worse.

**Test.** `a_released_folder_that_has_lost_both_journals_catches_up`.

**Cost.** None.

## A lead that was not real

The same reviewer asked whether `opening_after` drops a jump's lead when the era's last header has a version under 4. Only this release jumps, and every batch that it makes has version 4, so a header of an earlier version is from before any jump and has no lead to drop.
The case that remains is one of any version, and is [listed](left-out-of-trust.md#what-is-left): the backups' last batch ends an era.

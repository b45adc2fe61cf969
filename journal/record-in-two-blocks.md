# The signing record's copies lie in two blocks

Date: 2027-01-08 · Kind: decision · Crate: store · Status: stands

**Problem.** Both copies lay in one 4,096-byte block and went out in one write. A drive that tears its physical sector in a power cut loses both, and a
bare quorum then waits for an operator. A review of our assumptions about dependencies found it, by argument. The fault simulation had never torn the
record. [An earlier entry](unreadable-record-sector.md) had met the shared block, and guessed that two blocks would double each vote's sync.

**Options.** The times are medians of 1,500 interleaved saves, as bare `pwrite` and `fdatasync` calls on ext4 in a busy virtual machine.

| A save | Time | A garbled write | Damage to one copy at rest |
|---|---|---|---|
| Writes both sectors of one block, as before | 284 µs | Loses the record | Loses nothing, unless the block is unreadable |
| Writes both blocks, with one sync | not timed | Can lose both | Loses nothing |
| Writes and syncs each block in turn | 524 µs | Loses nothing | Loses nothing |
| Alternates between the blocks | 275 µs | Loses nothing | **Silently forgets the last vote**, half of the time |
| Alternates, and mirrors each save in the other block without a sync | 265 µs | Loses nothing | Loses nothing |

Plain alternation was the plan. But a newest copy that has rotted looks exactly like a torn write, so the node would come back one vote short and call itself intact.
The mirror mends that for the price of a write to the page cache. It goes to the block that the next save overwrites, so only one block is ever dirty, and each sync flushes one.

**Two details.** A killed process leaves a dirty block, and its successor cannot see which. So opening the record syncs it. And a save begins with the block that the
newest copy does not depend on, which after a torn write is the torn one. That also is the whole migration: an old record's first save goes to the new second block, and
only its mirror replaces the old sectors. Whole blocks are written, so an unreadable one needs no truncation first any more.

**What is left.** If a power cut loses the mirror and the stamp, and the synced block then rots before the next start, the node is one vote short. No reader can tell that from a
torn write, which must not need an operator. And a file system may rewrite an old record's block once as the file grows, which is the risk that each save used to take.

**Tests.** `a_garbled_block_loses_no_save_that_has_returned` garbles every unsynced block after every write, through three cuts in a row, and its twin starts from the old layout.
Both fail if a save writes both blocks before its sync, or always begins with the same one. The fault simulation now tears the record too.
On real files, `strace` killed the first start on a record of 0.4.0 at each of its 38 writes, syncs, renames and unlinks. Every next start found the record intact.

## A third block

The case that was left is a forgotten vote on a node that calls itself intact, so we went back to it. No reader can tell rot from a torn write, but a writer can keep one rotten block from mattering.
These are medians of 1,500 interleaved saves, timed as above.

| A save | Time | A power cut, and then one block rots |
|---|---|---|
| One synced block and a mirror | 282 µs | One vote short |
| Two syncs in turn | 554 µs | Loses nothing, but every height pays for a sync more |
| Take any damaged block for doubt | Not built | Safe, but a torn write on a bare quorum would need an operator |
| **Two blocks in one sync, and a mirror in a third** | 291 µs | Loses nothing |

It now takes a power cut and damage to both synced blocks, which is one rollback within the fault budget. The test is `nor_does_a_block_that_rots_after_a_power_cut_has_lost_all_that_was_not_synced`.

# Repairing damage, and putting redb behind checksums

Date: 2027-01-06 · Kind: decision · Crate: store · Status: stands

## The problem

One flipped bit in an old verdict stopped a node as soon as a peer asked for it. Random bytes in `index.redb`
panicked the node on 7 of 16 pages, or turned served verdicts into 404s: redb checks its own checksums only during
a repair, and we had guarded the values but not the keys or the pages that lead to them.

## The options

| Option | For | Against |
|---|---|---|
| Catch redb's panics | No new format | Does nothing for the 404s, or for a huge allocation |
| `check_integrity` at each start | One call | Reads the whole file, and misses damage while running |
| Checksums in a side file | redb's file stays as it is | The header page is overwritten in place, so two files must change at once |
| An on-disk hash table of our own | No redb | Growth, overflow under chosen slots and crash safety are all ours to get right |
| Drop the archive from the damage on, and fetch it again | Simplest | Destroys sound verdicts. If every node has one bad bit, history is lost |
| **Listings in a flat file; redb only for slots, behind checksummed sectors** | Each file is rebuilt from the next | A fourth sync in a flush, and old folders are indexed anew |

Only the last was built; the others fell on the arguments above, not on measurements. Before and after, by
`examples/measure.rs` at 1,000,000 verdicts on a busy machine, on different days:

| | Listings in redb (8a24b84) | Now |
|---|---|---|
| Finding and proving one | 151 µs | 29 µs |
| Median flush | 4.0 ms | 4.7 ms, and 2.7 ms in a second run |
| Opening | 8.3 ms | 6.4 ms |
| Index bytes a verdict | 125 | 126 |

A rebuilt listing must not bless a rotten verdict. Checking a rebuilt run against the final root needs the hashes to
its right, which may lie in a second hole whose own repair needs the first. So each listing carries 8 bytes of the root
at its point, and the first sound listing after a hole vouches for the hole.

## What went wrong on the way

- We took checksummed sectors to be enough for redb. A test of random mixes of damage cut the file short, and redb
  panicked in its allocator. The file now says how long it must be. 3,000 seeds then passed.
- Rebuilding `tree` passed every test and failed on a million verdicts, at verdict 5,511. A page began just after a
  verdict's version tag, the rest read as a verdict of protocol 1 with the right sequence, and the search preferred page
  starts. The first test written for it passed on the faulty code, because verdicts of one size never met that alignment.
- The same rebuild then took 95 s: bytes at a page start often read as the start of a huge verdict, and we read on to
  rule that out. Looking for the sequence first brought it to 7.2 s.

## The journal

A damaged journal used to stop the node, because a node that forgets its votes may contradict them. The signing record now
holds what matters, so the intact prefix is kept: it is exactly the folder of an earlier time.

After a failed sync Linux marks the pages clean, so they read back and no later sync writes them. `MemoryDisk` now does
the same. Recovery rewrites only the last batch: each earlier one was synced, or rewritten, before the next was written.

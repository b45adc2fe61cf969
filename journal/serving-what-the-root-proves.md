# Serving only what the certified root proves

Date: 2027-01-10 · Kind: decision · Crate: store · Status: stands

## The problem

A read compared a verdict with its leaf in `tree`, and trusted that file's checksums. A 404 trusted `index.redb`. Files
from a backup of another history have sound checksums, so [two](archive-files-of-another-history.md)
[rounds](foreign-archive-files.md) of fixes compared the files with each other at a start: peaks, the blocks of the last
4,096 listings, and each peer's proof. Each left cases in which no file contradicts another.

We ran four real nodes through two histories with the same first three verdicts. Node 0 then started on each of the 38
mixes in which each of the three files is its own, missing or foreign, from a shorter and from a longer foreign history.
A client read every page and slot meanwhile. In 10 more mixes the histories parted after the journal's snapshot.

| | Mixes with a wrong verdict or 404 | Not healthy after 25 s |
|---|---|---|
| 0.6.0 | 6 of 38, and 1 of 10 | 12 of 38, and 8 of 10 |
| Now | None | None. The slowest took 1.9 s |

So it was worse than listed: the wrong 404s lasted, and a longer foreign index made the node report a fork.

## The design

There is one chain, and each link is a Merkle check.

1. A leaf is *tied* if it leads to a peak of the index's checkpoint. Only tied verdicts are read, and only tied listings
   are indexed. The others are damage, which the ordinary repair fetches.
2. A start ties the checkpoint to the journal's tree, and otherwise drops it. The bytes in `verdicts` stay.
3. The API compares the archive's tree with the certificate, once for each request, and checks each proof that it makes.

A hash that a peer has proved now outranks the listed one. So a repair needs no erasing, and skips every subtree that
the foreign file has right. The comparisons of files and the erasing are deleted.

| Option | Outcome |
|---|---|
| Check each page in the API with one path | Not built. It leaves 404s, filtered pages and single reads to other code, and repairs nothing, so the 503 would last |
| Tie the files once, at a start | Not built. `cp` over a running node's file would pass, and a half repaired file has true peaks over foreign leaves |
| Tie from the root down | Not built. One lost hash would hide both halves under it, and not only the half whose proof needs it |
| Refuse every 404 until all is read again | Not built. Ordinary damage would then cost all 404s, for good if a verdict is lost everywhere |
| Tie each leaf upward, and remember the last 64 tied hashes of each level | Taken |

## What we got wrong

- **The store alone cannot see all.** If the histories part after the journal's snapshot, the foreign archive looks like
  the node's own beside a journal that has gone back, which must be kept. `last-final` tells them apart: an archive that
  contradicts what the node has served is not its own.
- **An index that cannot be tied is not always foreign.** A journal that has gone back, and one bad listing between, look
  the same. So the tree is first mended from `verdicts`, and a checkpoint that its last listing backs is kept. Link 3
  still guards it.
- **Two tests skipped ahead without the hashes** that a node keeps when it does so, and expected the earlier verdicts to
  be read. Those have no proof then. The tests now skip as a node does.

## Cost

`examples/measure.rs`, old and new in turn, three runs each. These are the ranges of the runs' medians, for undisputed
verdicts in the page cache. It was a dev build on a host with a load of about 50 on 32 cores.

| Verdicts | One, µs | By slot, with its path, µs | A page of 1,000, ms | 1,000 of one shard in 40, ms |
|---|---|---|---|---|
| 10,000, before | 3.1 to 3.3 | 29 to 31 | 2.8 to 2.9 | 0.35 to 0.38 (125 verdicts) |
| after | 17 to 18 | 38 to 39 | 4.8 to 5.2 | 1.7 to 1.8 |
| 1,000,000, before | 3.7 to 5.3 | 49 to 183 | 2.7 to 3.5 | 3.2 to 3.8 |
| after | 33 to 42 | 74 to 76 | 5.0 to 6.0 | 19 to 22 |
| 10,000,000, before | 3.8 to 4.6 | 62 to 72 | 2.7 to 2.9 | 3.2 to 4.2 |
| after | 41 to 92 | 89 to 96 | 4.8 to 6.0 | 16 to 22 |

A page costs about 2 µs more for each verdict, whatever the size. A lone read grows with the logarithm, and reads the
listings that its proof reads anyway. Ten million verdicts are 11 hours at 250 a second. Verdicts that are not yet flushed
are in memory and need no tie, so streams and followers at the tip pay only link 3. That link was not timed, nor was a
cold disk, where a lone read without a proof now needs about as many seeks as one with it.

Rebuilding the index of a million verdicts took 25 to 34 s, against 21 to 26 s.

## What stays

- A foreign archive that has all the node's verdicts and then more cannot be told from its own. It serves none of the
  extra ones, and reports a fork when the log gives others.
- An own index that is ahead of the journal is dropped if `tree` and `verdicts` are both lost. Its receipts go with it.
- A verdict that has neither a path nor an old certificate gets 503, where a page without proofs used to give it.

**Tests.** `no_mix_of_foreign_and_lost_files…` has 260 cases, among them both earlier expected failures. Beside it are
`files_that_are_replaced_under_a_running_archive…`, `a_foreign_tree_alone…`, `a_journal_that_has_gone_back…` and
`a_node_serves_its_own_verdicts_beside…`.

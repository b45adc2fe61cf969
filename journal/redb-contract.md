# `Sealed` keeps redb's contract

Date: 2027-01-08 · Kind: decision · Crate: store · Status: stands

**Problem.** redb demands of a backend that new space read as zeros, and may write at any offset. `Sealed` failed such a read as damage, and panicked on a write inside a page.
Version 5.0.1 does neither, but any 5.x was allowed, and a program that embeds a node has its own lock file. A review of redb's source found it.

**Options for new space.**

| Option | Result |
|---|---|
| Seal zeros into it as the file grows | Keeps every check, but writes each page twice, and the file is no longer sparse |
| Remember in memory which pages are new | Wrong after a restart |
| Let a blank sector read as zeros | Chosen. It has no state and no cost |

We feared that the last gives up detection of a zeroed sector. It does not: a lost write already leaves sectors that pass, so redb checks every page against its parent as it opens,
and from then on `Sealed` demands that a page read as it was last seen. The tests of damage passed unchanged. Only our own first sector, which holds the file's length, must not be blank.

A write inside a sector now reads the rest first. Only redb's header does that. A length that is no whole number of pages gets an error, where it was silently rounded up.

redb is also pinned to 5.0.1, since the check at opening and the size of pages are outside that contract.

**Tests.** `it_reads_like_a_plain_file_wherever_it_is_written_grown_or_reopened` compares 2,000 random steps with a vector, and fails on the old code at its first read.

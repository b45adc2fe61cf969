# A lost write in an index

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), for `index.redb`. The test for the fix showed the same in `handovers.redb`.

**How it showed.** One block of a stopped node's index was put back as it had been a few flushes earlier. The node panicked inside redb at every start, or
answered 404 for about half of 360 verdicts that it had served.

**The cause.** Our sector checksums cover a sector's number and content, so an older version passes. Only redb's own checksums, which a parent holds for each child,
can show it, and redb does not check those on an ordinary read.

| Option | Against |
|---|---|
| A marker file, and a rebuild if the last start died | Does nothing for the 404s |
| Catch the panic | The same, and a panic ends a node's process on purpose |
| redb's check on opening, alone | A write that is lost while the node runs is read back once the page leaves the 512 KiB cache. The test for that case gave 404s |
| **That check, and from then on each page must read as it was last read or written** | Kept. It needs four bytes of memory for each page of 4 KiB |

[damage.md](damage.md) had turned the check down because it reads the whole file. A wrong answer outranks a slow start. Since every opening now walks the file,
commits no longer save the allocator's state.

A lost write of the header leaves an older commit that is whole. That is a folder of an earlier time, which the journal already brings up to date.

**Tests.** `a_lost_write_to_the_index_…` for both indexes, at every block that differs, and `a_write_that_is_lost_while_the_node_runs_denies_no_verdict`.
The first test for `handovers.redb` passed on the faulty code: with two commits, no page had yet been used twice. It now makes six.

**Cost.** Opening ten days of history (5.76 million verdicts, an index of 181 MB, in the page cache) takes 0.38 s on a busy 32-core machine, and grows with the history.
It took milliseconds before. That is by `examples/measure.rs` in `crates/store`; a large `handovers.redb` was not measured. The format is unchanged.

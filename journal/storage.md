# A hand-written journal, and verdicts outside the database

Date: 2027-01-05 · Kind: decision · Crate: store · Status: stands

## The problem

A node syncs about four times a second, on the path of every vote, and 900 nodes share one disk in
a test network. It also keeps every verdict for ever, within 64 MiB and without slowing down. A
routine verdict encodes to about 60 bytes and a dispute to 74 KB.

## The journal

Measured before this code was written, with 900 processes each writing 8 KB and syncing four times
a second:

| Option | p50 / p99 ms | CPU µs a sync |
|---|---|---|
| Overwrite a prewritten file | 34 / 48 | 369 |
| Append to a file | 52 / 69 | 635 |
| fjall 3.1.13 (five threads) | 65 / 86 | 581 |
| redb 5.0.1 | 141 / 200 | 2,105 |

At 3,600 syncs a second redb alone would take 7.6 cores and the prewritten file 1.3. So the journal
is ours: two files, overwritten in turn. The price of never erasing is that a file is full of stale
pages that look valid. A header only at the start of each batch would not do: recovery searches past
a broken batch to tell damage from a torn tail, and would then read records' bytes as headers. So
every page has a label, at 0.9% of its space.

Telling damage in the very last batch from a torn write would take a second sync. We did not pay
that: losing the last batch is a small rollback, and a node has to survive rollbacks anyway.

A test found one hole. With `journal-0` deleted during generation 2, the folder looked like one
still in generation 1 and opened with old records. Both files are now non-empty from the start.

## The archive

| | All in redb (commit 770d50d) | A plain file, indexed by redb |
|---|---|---|
| Growth a day, 5 disputes a minute | 1,069 MB | 650 MB |
| Growth a day, 60 disputes a minute | 11,758 MB | 6,549 MB |
| Median flush at 1,000,000 verdicts | 4.0 and 5.5 ms | 4.0 ms |
| Median flush in a storm | 15.4 and 9.1 ms | 3.6 ms |
| Worst flush in a storm | 27.6 and 20.2 ms | 4.4 ms |
| Opening 1,000,000 after a crash | 6.1 and 6.3 ms | 8.3 ms |
| Finding and proving one of 1,000,000 | 106 and 105 µs | 151 µs |

Both by `examples/measure.rs` in `crates/store`, on a busy 32-core machine; the first was run twice.

The first version kept verdicts as redb values, which is less code. But redb gives a large value a
power of two of pages, so a 74 KB dispute took 128 KiB. Flushing runs on the thread that votes, and
storms are when that thread can least spare the time. The plain file costs one more sync a flush
and about 70 lines, and won on space and on flushes in a storm. It reads a little slower.

A wrong guess: we expected redb's quick repair, which saves the allocator's state at each commit, to
make flushes much slower as the file grew. From 186 MB to 1.9 GB the median stayed at 4.0 ms in one
run and went from 2.9 to 5.5 ms in the other, which would not have justified the change.

redb does not verify checksums on ordinary reads, so each listing carries its own, and each verdict
is hashed and compared with its leaf before it is served.

# A thread for each file

Date: 2027-01-10 · Kind: bug · Crate: store · Status: stands

## How it showed

Two testers (models that wrote none of the code) found it apart. A node that may have 48 threads exited with 3 when 40 shards sent
720 blocks of 1 kB to another node. One that may have 256 exited when its disk was frozen for 50 s. Without a limit they counted up to
521 threads and 1,182 descriptors.

## Cause

`FolderDisk::in_background` was `thread::spawn`. That was harmless while only the archive used it, one job at a time. Blocks' bytes
then used it for each read and write.

The same mistake was in three more places, found by reading:

- Tokio's blocking pools retire their last thread after 10 s. If the next one is refused, Tokio panics. The HTTP thread measures the disk
  every 20 s, so any moment at the limit could end a node.
- Name look-ups used such a pool.
- The check of a long line of handovers used `scope.spawn`, which panics too.

## The fix

A data folder starts twelve threads when it is opened: one for the archive, three that read and eight that write. Each kind has its own
queue. A caller that gives up leaves its bytes in the queue, so the callers' caps do not bound it: it refuses writes beyond 512 MiB.
A round of tending is dropped while the last has not ended, since each holds a ledger.

Each of Tokio's pools gets its first thread at the start, never retires one, and has a cap. Tokio queues work when a further thread is
refused and it has one (`is_temporary_os_thread_error` in its `blocking/pool.rs`). The handovers' check does a share itself if it gets no thread.

## Options, all by arithmetic

| Option | Why not |
|---|---|
| 16 writers, 4 readers, and all of Tokio's threads at the start | 37 threads a node. 900 nodes on one host then pass the usual `pid_max` of 32,768. It was my first plan |
| 8 writers that each sync their file and then the folder | With syncs of 1 s they write 4 files a second. 40 shards send 6.7 |
| 8 writers, of which one syncs the folder for all that are in place | **Chosen.** 7 files a second at syncs of 1 s, and 700 at 10 ms |
| One `syncfs` for a batch | It waits for every other program's dirty pages on that volume |
| A pool that grows while it can | It takes the tasks that a crashed worker needs for its restart |
| Hung names on Tokio's lasting threads | Up to 400 would stay for good. They get threads that end with the look-up, if there are any |

So "all threads at the start" holds for all that a node needs. It still takes up to five more for clients' reads and a few for names when it can get them.

## Cost

A node has 21 threads at rest, and had 8 or 9. A disk that syncs slowly now limits the files a second, where unlimited threads shared their syncs.
That limit was not measured.

## Tests

- `a_backlog_of_writes_takes_a_few_threads_and_holds_up_no_read_and_no_archive` in the store's `means.rs`.
- `the_first_helper_is_there_before_any_work_and_a_backlog_starts_no_more_than_the_most` in `process`.
- The three tests of `means.rs` failed with the old behaviour put back.
- Both testers' scripts pass. With the disk frozen the node went from 21 to 22 threads.

No test refuses a thread to a name's look-up or to the handovers' check.

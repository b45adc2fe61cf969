# Archive writes off the voting loop

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

## Problem

A write to the archive is four syncs in a row, or six if its index must grow. Every node made them on the loop that votes, after the same snapshot, before it restarted its journal.
With slow disks the log then stood still for 8 to 16 s and lost a term. That was most of the fault simulation's late verdicts. A newcomer's old verdicts held up its first vote in the same way.

[Choosing the archive's format](storage.md#the-archive) had counted a flush as 4 ms, which holds only on a fast disk.

## Options

| Option | |
|---|---|
| Stagger the flushes by seat | Already there for fast disks. Where the quorum needs every node, it holds up one height after another |
| Flush together | What slow nodes did. It holds up one height, but for all of those syncs |
| **Write on another thread** (`9cf9733`) | The loop keeps only the journal's one sync |

## What it costs

- The journal is pruned only once the archive reports the snapshot's verdicts durable, so a crash during the write loses nothing.
- One write runs at a time. Scrubs and repairs wait for it.
- A snapshot that arrives during a write is dropped and fetched again, since the write must not find a newer hole than its own.
- The fault simulation has one thread. It lets six syncs' time pass and then runs the whole job, so it never tests the loop reading in the middle of a write.

## Result

One test has 16 validators, exactly a quorum of them up, and syncs of 1.6 s across a snapshot. It demanded 88 heights before the change, and demands 100 now.
A newcomer on 2 s syncs is still slow: in fault seed 43991 it caught up 45 s after it took its seat.

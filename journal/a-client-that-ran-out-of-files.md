# A run's client ran out of files behind a backlog

Date: 2027-01-10 · Kind: bug · Crate: testnet · Status: stands

**Found by** [the power cuts for 0.7.0](power-cuts-for-0.7.0.md), which lost a run on 120 machines to it (K88).

A client that rejoins during a hold can see no verdict, so it offers every block again. Only blocks that had been offered for 15 s waited for their shard's turn, and
all 28,000 counted as new. Each offer holds a connection, so the client used up its 20,000 files and ended the run.

Counting those 15 s from a block's due time would have mended this case, but not a surge, and 1,024 shards alone have 12,288 turns. So each offer now takes one of a
fixed number of turns, a quarter of the limit on open files. The rest is for idle connections, which stay open to each of 1,023 nodes. An offer that waits for its turn
holds no bytes.

`a_client_that_rejoins_behind_a_backlog_opens_only_so_many_connections` saw 179 connections without the bound, and sees its 50 with it. The run on many machines was
not repeated.

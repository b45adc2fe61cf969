# Warning before the disk is full

Date: 2027-01-08 · Kind: bug · Crate: api · Status: stands

In a trial launch a node gave no sign with 300 kB free, and then stopped. History grows by up to 215 GB a year at 40 shards, and nothing prunes it.

| Warn below | Fault |
|---|---|
| A tenth of the disk | A laptop with 150 GB free of 2 TB would fail `lattice status` |
| A fixed 5 GB | A small volume would always warn, and the target's 8.5 times as many shards could use that up in a day |
| A week at the measured rate | A node forgets the rate at each start, and one large copy on a shared disk would set it off |
| **5 GB or a tenth of the data folder, whichever is more, but at most a tenth of the disk** | Chosen. The folder's size stands in for the rate, and needs no memory |

A young, busy network on a small disk still gets only a day or so from that. Prometheus does remember the rate, so `LatticeDiskFilling` warns a week ahead.

The node measures every 20 s on a blocking thread, and a status reads the last result, because `/health` must answer while a disk hangs. The log repeats the warning each time
the free space halves. A node with little space is still `ready`, since what it serves is right. The signing record's disk is not watched, if it is another.

On a real tmpfs of 210 MB with 19 MB free, the log and `lattice status` warned at the start. The log said that there was room again at the first measurement after a file was deleted.

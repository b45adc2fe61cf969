# A page for each shard

Date: 2027-01-08 · Kind: decision · Crate: api · Status: stands

## The problem

Whoever runs a shard had no view of it: no waits, no list of its verdicts, and a search for "shard 3" found nothing. The overview's grid came from memory.
After a restart with 256 shards, a tester (a model that wrote none of the code) saw 213 blank rows, and the rejections were gone.

## Where the figures come from

| Option | Why or why not |
|---|---|
| Keep them as verdicts come, as the grid did | A restart loses them, nodes disagree, and all 900 pay for what one person reads |
| A Prometheus histogram for each shard | The same faults, and 15 series for each of 1,024 shards |
| Store them | A new file to upgrade and repair, with nothing that the archive lacks |
| **Read the last 12 verdicts of each shard from the archive when asked, and remember how far** | Chosen, and the only one built |

The archive already had an index by shard, for `?shard=`. So the node's work for each verdict *fell*, by the grid's copy. The first request at 1,024 shards reads
12,288 verdicts, in 80 ms, and later ones read only what is new. A follower runs the same code, and gives null for what only a ledger has.

Waits are in log time from logging, since only that is the same on every node. The browser test compares a restarted node with another at one height, and they are equal.
A shard ranks by its longest recent wait or its oldest open block, because a stuck block has no verdict to be counted. Idle shards rank last, or one old wait would lead for ever.

A count of verdicts, and not a span of time, bounds the work and gives a quiet shard figures too. The price is that a shard with a slot of 500 ms shows only its last 6 s,
so a scrape every 15 s misses some of its waits. `lattice_block_duration_seconds` still counts them all.

## Timings

Medians in ms, from a Python client on loopback, with four validators of a dev build on a busy host. Each column is one run, with five or nine requests.
*Calm* has about 40 blocks open, and *backlog* about 1,650.

| | 4 shards, before | after | 1,024 calm, before | after | 1,024 with a backlog, before | after |
|---|---|---|---|---|---|---|
| `/health` | 1.6 | 1.4 | 1.8 | 2.4 | 36 | 2.3 |
| `/metrics` | 1.9 | 2.1 | 3.4 | 7.7 | 24 | 6.6 |
| `/` | 2.0 | 2.0 | 12.6 | 6.3 | 110 | 4.9 |
| `/blocks` | 1.5 | 1.6 | 2.5 | 3.3 | 44 | 2.7 |
| `/shards` | | 1.2 | | 5.7 | | 4.6 |
| `/shards/1` | | 1.7 | | 5.1 | | 2.9 |
| `/v1/shards` | | 1.6 | | 5.6 | | 4.3 |

**A wrong guess.** In the calm the worst gap was the overview, at 961 kB each second. Showing 48 shards made that 55 kB, and it looked done.
With a backlog the overview still took 88 ms, and `/health` 42 ms, on the thread that answers everyone. Each status asked for each shard's free places, which
looks at all open blocks. One pass now finds the held shards, and that alone took `/health` to 2.3 ms. Only the last column includes that change,
and the limit of 200 rows on `/blocks`, which took it from 426 to 69 kB.

A scrape grew from 14 to 312 kB at 1,024 shards, with six series for each.

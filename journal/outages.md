# The backlog of an outage

Date: 2027-01-06 · Kind: decision · Crate: ledger · Status: stands

## Problem

A block expired 50 s after it was logged. That keeps P5 under any load, but an outage of 5 minutes, or of 2 with the fastest
third down, logs more than that much work at once: 220 of 2,000 and 120 of 800 good blocks were rejected. P5 lets those be
late. Blocks submitted after the heal, and floods, must still keep the minute. The ledger sees no submission times.

## Was there an outage?

| Option | |
|---|---|
| Don't ask: any burst may wait | A producer's flood would wait for minutes with a quorum up, which breaks P5 |
| A burst on most shards at once | Half the producers flooding looks the same |
| A long step of log time | Voters bound a step from above, but a leader can claim a short one. An honest leader that has just restarted or caught up does so too. And one stalling leader makes a long one |
| The outage's length in the header, checked by voters | After a crash of all, no one has a monotonic clock that spans it |
| **Each validator signs that it was without the log, and a majority counts** | At most `n` entries for each outage. Two-thirds are honest and up after any heal, and all of them saw it or restarted |

The first four were rejected on paper. The ledger thus learns that there was an outage, but not how long.

## Which blocks did it hold up?

A window after the heal does not say: a backlog of 15 minutes cannot be logged at once under the limit of 64 a shard, and new blocks arrive
within any window. Slots do say. A block that three higher slots overtake at once had been waiting, and the top three
may be new, so they keep their deadline.

We first allowed 15 s for the overtaking, since three blocks take 18 s. But a block can be late in its slot. After a 90 s outage
one was submitted at +6.6 s, waited behind the backlog, was overtaken by +22 s, and took 76 s. The window is now 6 s, and
reaches further back only in the height at which the majority's word arrives.

The price: a producer that floods straight through a heal looks like one with an endless backlog, and its own overtaken blocks wait.

## In what order?

New blocks first keeps their minute, but they take half of what 600 slow lanes can do, and by arithmetic `outage-backlog` would need
about 70 s. So a backlog that can all start within 30 s goes first, as before.

With new blocks first, a backlog got no verdict for 70 s in a network of 90 whose new blocks alone filled the lanes. One held-up block is now always under way.

Two limits would have rejected blocks for good. A full shard refused new blocks along with old ones, so 16 places are kept for
the newest. And once new blocks overtake a backlog of over 128, its slots were forgotten, so the gaps are remembered.

## What the audit asks

It held every block to 60 s of time with a quorum, which is more than P5 says and cannot be met. A block submitted during an outage may now take
longer, if that backlog never goes 60 s without a verdict and takes at most 60 s plus ten times the time without a quorum.
Blocks submitted before or after the outage are held to the minute as before.

## Short backlogs, again

Two faults showed on more seeds. In `outage-backlog`, seed 96019, three held-up blocks missed the first 30 s and then waited behind
every new block: 73 s. The last ten now keep their place.

And each shard's three newest blocks came after the held-up ones, where the forecast did not count them. With blocks of 0.7 s
and the fastest third down, new blocks took 47 to 51 s, and one was rejected. The newest now go first, so the forecast is of the
last to start: new blocks take 30 to 45 s on those seeds, and the backlog 64 to 120 s where it took 50.

## What limits `outage-backlog`

The slowest lanes. They are 13 to 17 seats deep while 150 of the 600 idle, and with exactly a quorum up they must also run every dispute.
The last block starts about 24 s after the heal, and then takes up to 3 s of backing, 13 s of patience and 3 s for the
replacements. So the queue's order cannot shorten it. On 24 seeds with draws sized by each seat's forecast it took 36.5 to 43.1 s, and 46.8 s on one that
had seven disputes open at once. With 150 real processes, one run each, `44857c2` took 38.4 s and `cfa1447` 35.9 s.

## Results

Simulated on `cfa1447`, two seeds each, with 3 invalid blocks a minute and traffic for 100 s after the heal. No good block was rejected.

| Outage | Validators | Fastest third | `work` | Held up | Backlog, after the heal | Longest new block |
|---|---|---|---|---|---|---|
| 1 min | 900 | Up | 450 ms | 417 | 20 s | 19 s |
| 2 min | 900 | Up | 800 ms | 825 | 78 s | 19 s |
| 2 min | 900 | Down | 450 ms | 830 | 124 s | 36 s |
| 2 min | 900 | Down | 800 ms | 890 | 185 s | 36 s |
| 5 min | 900 | Up | 450 ms | 2,017 | 111 s | 16 s |
| 5 min | 900 | Down | 450 ms | 2,028 | 228 s | 35 s |
| 5 min | 30 | Down | 450 ms | 208 | 264 s | 35 s |
| 15 min | 900 | Up | 450 ms | 6,018 | 305 s | 17 s |
| 15 min | 900 | Down | 450 ms | 6,035 | 676 s | 35 s |
| 15 min | 200 | Up | 800 ms | 1,205 | 483 s | 18 s |
| 15 min | 200 | Down | 450 ms | 1,208 | 889 s | 36 s |

On `544043d`, 30 real processes drained the 400 blocks of a 150 s outage in 123 s after a partition, and 126 s after a crash of all.

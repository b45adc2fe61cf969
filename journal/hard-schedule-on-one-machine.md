# Slow disks, delay and thin lines on one machine

Date: 2027-01-07 · Kind: measurement · Crate: testnet · Status: stands

[This schedule](real-node-faults-protocol-3.md#the-schedules) had last failed on ten machines, for its hot shard. `python -m lab.hardship` now plays it on one, with the same load and checks. A relay stands in for the lines.
Syncs of 600 ms stand in for ten operations a second, and give heights of 2 s where those gave 1.4.

| Run of 20 real nodes | Result | A busy lane's share of a core |
|---|---|---|
| On 20 cores that about 55 other threads shared | **488 of 594 late** | Not read |
| On 12 cores, with the host's load at 95 to 135 | **244 of 606 late** | 0.2 to 0.55, with up to 70 blocks queued |

Every other check held in both. Neither run says anything of the door: blocks were late from the first minute, on lanes that lacked the CPU. The load takes about 11 cores on average, so the script needs 20 idle ones.

## In the fault simulation

`with_hot_shards_on_slow_disks_then_long_delays_then_thin_lines` plays it on 20 whole nodes in virtual time, with two hot shards of 0.67 blocks a second. It keeps the minute with 1 Mbit/s for each node.

I first gave each node half of that, since two had shared a machine. With a queue of 5 s the log then all but stopped: six heights in 75 s, and a wait of 97 s. That is harsher than a shared line, on which a leader has all of it,
and the real run made 57 heights in those 110 s. I did not find out whether such a line is full, or filled with repeats.

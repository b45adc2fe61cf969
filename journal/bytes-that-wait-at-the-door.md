# Bytes that have waited at the door are offered again, and one node spreads them

Date: 2027-01-10 · Kind: bug · Crate: carrier · Status: stands

**Found by** `lab/power-cut.toml` among 1,023 real validators at `2a8ee064`. After all had lost power, the network worked off its backlog at 200 blocks a second for 80 s, and then fell to between 10 and 60. Of 1,927 open blocks, 1,788 waited for data that one node held.

## The cause

Keepers drop the parts of an unlogged block after 30 s, and the log names no holder until someone has run the block. So after any long wait at the door, each runner had to find the one holder by asking, 32 validators at a time within 300 questions a second.
With 136 searches on each node that took minutes. A small network finds its holder in one round, so no test had shown it.

The opposite fault showed on thin lines. A producer that is turned away brings its bytes to another node, and each spread them at once. So a block that waited took more of the lines the longer it waited.

## The options

| Option | Result |
|---|---|
| Keepers keep parts for longer | Not built. No time covers every backlog, and a restart forgets them |
| Each holder spreads again when the block is logged | It landed first, in `de7dcebb`. A block that has waited has many holders, so one that had answered 503 held back. But a try that its client abandons gets no answer. On 36 real validators with 8 Mbit/s, a block moved about 22 copies where 14 are needed |
| Holders wait for a time that grows with their copy's age | Worked out only. An only holder then waits too, and two of like age both spread |
| Keepers fetch from a holder that names itself | Worked out only. The holder sends three copies, and runners who have learnt its name ask it too |
| **Each holder offers the bytes to a keeper of the first part, who asks one of them to spread** | About 16 copies on the same network. It costs a round trip, and deleted the call by which the API told the carrier of a 503 |

Offers are repeated at later heights, to the three keepers in turn, until someone has run the block. So they also mend keepers that have restarted. Liars can take a keeper's one invitation, so every fifteenth offer is a spread.
We first repeated offers by the clock. A test of a withholding shard then found that they never ended while the log stood still.

A restarted node offers every file that no verdict keeps. Bytes that come before their block is logged are still spread at once, unless their shard is [short of lines](lines-at-the-door.md).

The test network's producer also ignored `lacks_bytes`, and its pauses outgrew the two minutes for which a node keeps unlogged bytes. It heeds that now.

# One rule for the door

Date: 2027-01-07 · Kind: decision · Crate: planner · Status: stands

The door had three ways to set a block back: 15 s for a backlog, 120 s for a block that looked withheld, and 120 s for a shard with a count of blame. Backlogs were measured in slots.
Now a shard's line goes by waits, and shards are charged by lane time. Figures are simulated at 900 validators, on one seed unless stated.

## Who knows a block's age

| Option | |
|---|---|
| Count waiting blocks in place of slots | A leader sees only those that are offered at that moment. Our own test producer offers four of a backlog |
| The order of slots alone | Falling or scattered slots starve, and the protocol allows them |
| Nodes remember when they first saw a block | A client that goes from node to node looks new each time |
| **Nodes keep the block, and tell leaders its wait** | Chosen. Each tells only its oldest, about 1,024 from all nodes together, and those that clients are asking for |

The wait is by the node's own clock, so it includes an outage. That is what tells a minute's backlog from a longer one, since log time stands still in both.

A peer can lie about a wait. It can then reorder a shard's line or have it overtaken, which can cost a backlog its minute. It cannot starve a block whose producer counts upward, since one turn in 32 is the lowest slot's.
Slots could not be forged, so this weakness is new. Taking the least of the peers' claims fails for clients that change nodes, and trusting rising slots first lets one false wait still start the overtaking. We built neither. A time that the producer signs would end it.

## When new blocks overtake

Oldest first gives the least longest wait. After a long outage it would also make every new block late, so new blocks overtake a hopeless backlog.

| Longest wait with a quorum | Before | The oldest has waited 80 s | **Its wait and the waiting work make 115 s** |
|---|---|---|---|
| An 80 s outage | 66 s | 82 s | 55 s |
| An 85 s outage of 0.8 s blocks | 120 s | 123 s | 122 s; new blocks 55 s |
| `long-outage` | 211 s | 209 s | 208 s; new blocks 25 s |
| `long-split`: 45 validators, 4 minutes | 83 s | 77 s | 76 s; new blocks 13 s |

In the second row the lanes have a fifth to spare. Keeping every 8th turn for the backlog made one new block of 1,499 late on three seeds, and every 16th none.
More of that row's backlog is late than before, about 400 blocks against 207, since it is now overtaken from the heal on.

Those figures are for plain newest first, which failed a test. After a two-minute outage of 0.8 s blocks, each shard gathers two or three new blocks before its door opens, and the first stayed buried for 72 s (44 s before).
Now higher slots follow the first that overtakes, in order. New blocks then took at most 26 s there and 32 s in the second row, on three seeds each. A producer whose slots do not rise gets plain newest first.

## The charge

The `cartel` example with a silent third. Cells are honest shards' late blocks and longest wait. A *share* is the lanes divided by the shards.

| | 20 producers of 30 s blocks, 160 starved | 20 of 0.95 s blocks, 160 starved | The same, 300 starved | No bad producer: censors, 0.8 s blocks, 2 s heights |
|---|---|---|---|---|
| Before | 0; 51 s | 0; 42 s | 5; 64 s | 0; 52 s |
| Every seat asked for, at its time of a share, or 5 s if more | 302; 192 s | 297; 130 s | 170; 251 s | |
| The excess four times, a refusal as 3 s, turns up to 120 s away | 0; 18 to 49 s | 0; 37 s | 0; 28 s | **121; 93 s** |
| **Only answers, beyond three margins of `back_limit`, six times** | 0; 33 s | 0; 34 s | 0; 43 s | 0; 54 s |

I had expected an exact charge to be enough. It is not: half of the shards then take half of the average lane, and blocks wait for the slowest.
Counting seats charged good blocks for censors' doing, and a charge puts a half-run block behind younger ones.

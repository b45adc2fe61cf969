# A burst leaves before the loop works on a batch

Date: 2027-01-10 · Kind: bug · Crate: node · Status: stands

## How we knew

Among 1,023 real validators a height of `world-storm` took 470 ms. We gave the simulator the same 480 cores, and it matched the CPU that nodes used, but not the time. One run each, on the same seed:

| | CPU of a node, ms/s | Pause | Travel | To the vote | Quorum | Final, later | Undisputed p99, s |
|---|---|---|---|---|---|---|---|
| Real | 155 | 169 | 81 | 151 | 121 | 272 | 6.7 |
| Simulated, `--cores 480` | 156 | 71 | 85 | 97 | 78 | 133 | 2.8 |

The first piece travels as it should. All that waits for *the rest* of a broadcast is late. So we looked for what a node does that the model does not, and found it by reading.

## The mechanism

The link [paces what it sends](pacing.md), and lets 15 ms of the line go at once, which is 178 kB. The rest leaves when the node's loop next comes by. In the simulator an uplink goes on by itself.
At this size three bursts are longer than that, and each is followed by the loop's longest steps. The sizes are by arithmetic.

| Who | Has queued | And then |
|---|---|---|
| A leader with a new certificate | 1,022 copies, about 300 kB | Builds its next batch |
| A leader that has proposed | The rest of those, and 260 kB of pieces behind them | Syncs, votes and plans |
| A relay | Up to 900 kB of pieces | Checks the batch as soon as it has enough pieces itself, and then plans |

A real loop spent 65 ms on a height, and waited as long again for a core. Among 150 validators each of these bursts about fits the 178 kB, which is why one host never showed it.

## Options

| Option | |
|---|---|
| **The loop waits for its backlog before it builds, checks or plans** | Chosen. Votes already waited so for a slow sync |
| A thread that sends | No one would wait. But the link's state and the socket would have two owners, and the fault simulation would no longer run what nodes run |
| A longer burst | The envelope's queues hold 20 ms |
| Send between the steps of a check | The signatures alone take longer than a burst lasts |

The wait is for one burst at a time, and only for one of about 100 ms or less, so a thin line or a greedy leader cannot keep a node from voting. It costs a relay's own vote that long. Relays are near the leader, and the quorum waits for the far.

A second cause may have been at work. A node planned *before* its vote whenever a recent sync had taken over 5 ms. Those on the machines averaged about 3, and the estimate follows the slowest. A busy height's plan takes 20 ms or more, so that is the limit now.

## What it gained

**No run shows a gain from this change alone.** It went into the next run on 1,023 real validators together with [proposals ahead](proposing-ahead.md) and a wider door, and that set gained nothing.
The pause fell from 169 to 116 ms, the way to the vote rose from 151 to 186, the quorum rose from 121 to 220, and finality stayed at about 275. The simulator cannot judge it, since its uplinks never stall.
Among 150 real processes the set cost nothing.

It stays because the stall is certain from the code, and the wait is bounded. But our guess that it explained the gap was at least partly wrong. Part was the simulator's: it charged a leader's build to no core, and it leaves out the lanes and the hosts' own networking, which took a fifth of each machine.
With the build charged, 480 simulated cores give heights of 380 ms, and 240 give 530.

To settle it, run `world-storm` at full size with `LONGEST_BURST_AWAITED` at zero and at 120 ms, in turn.

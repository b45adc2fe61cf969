# Finding the uplink's rate, and keeping to it

Date: 2027-01-08 · Kind: decision · Crate: link · Status: stands

## The problem

On uplinks of 100 Mbit/s with tail-drop queues of 20 ms, 150 real processes gave 7 verdicts a second of the 57 offered, and 900 all but stopped. Such a queue holds 250 kB, and a leader or
relay sent over 1 MB at once. The link found only queues under 20 kB. An experiment that paced to a stated 90 Mbit/s gave 54 a second, so the cause was known, and the task was to do without the setting.

The rate must be found with 30% random loss, with a third of the peers lying, on lines from 1 Mbit/s to 10 Gbit/s, and on hosts whose loops stall for hundreds of milliseconds.

## The options

The first four were judged by argument, and not built.

| Option | Why not |
|---|---|
| Back off on loss, for each peer | Random loss reads as a full line, and the line is shared by all peers |
| The spacing of a burst at its receivers | A receiver stamps a datagram when its loop reads it, which may be a sync later. Shapers pass the front of a burst at full speed |
| Losses of real bursts, from acknowledgements | It costs nothing. But liars choose whom a relay sends to, and can draw repairs, so they could be all of a burst's recipients and talk an honest leader's rate down |
| Sound at start-up | Every node of every small network would load its peers' lines for a rate that it never needs |
| **Start at the envelope's rate, and sound with random witnesses when in doubt** | Chosen |

Starting at 95 Mbit/s answers "a node leads once in hundreds of heights": on a line of the envelope its first burst is already right.

A train leaves at three times the rate in use, and the new rate is what came of its tail. So there is no threshold between "full" and "lossy" to tune, and liars must be two-thirds of the witnesses to lower
the rate of a line with room. Witnesses are asked afterwards which serials they have seen, and only those that answer count. With echoes, as before, a dead or slow peer looks like a loss.

## What went wrong on the way

| Fault | How it showed | Mend |
|---|---|---|
| Random loss made trains grow to twice the burst | A message cost 4.9 times its size at 30% loss, where a test allows 1.5 | Trains stop growing if the first one lost as much as the messages did |
| On 1 Mbit/s with a third dead, the rate stayed at 95 or 5.9 times the line's | A burst had just filled the queue, so nothing of the train came. Then all peers counted as silent, so there were no witnesses | Up to three trains may show nothing. Silent peers are drawn too if they are the majority |
| A rate of 1.74 times the line's | An overloaded line also drops the questions, which then passes for chance | A gap of 10 ms before each round of questions |
| Paths that drop only full datagrams pulled the rate down | One test failed, and I took it for bad luck, since other changes had flipped it. Over 24 seeds it failed 15 times, and the old link never | A witness that got nothing, while others got much, is left out: 0 of 24 |
| A paced burst waited behind its sender's sync | By reading: the sync stops the loop | Votes wait for a burst that is shorter than the sync. For 31 nodes on 2 Mbit/s with syncs of 0.8 s, four seeds: 78.5 to 87.5 heights, and longest waits from 24.5 to 21.2 s |
| With coded pieces every node has bursts of 42 ms, and sounded each minute | About 900 datagrams of each node were dropped, in waves | Ten minutes between soundings on an ample line that loses nothing |
| Serving history started a sounding | Its trains filled the fetcher's thin downlink | Removed. The server's uplink lost 10% of its packets in the one run since, against 4% in the run before, and waits were the same |

Two changes to detours were tried while I chased failing tests, and taken out again: sending a message's second copy by another way than its first, and repairing directly what fits no detour.
Neither was the cause. I had told the test mesh's links the time more often, which moved every seed. The first has a real fault behind it: both copies were seen to take one stale relay three times in a row.

## Segmentation offload

One send can hold 54 kB, and a queue on the sending host keeps or drops that whole. The bucket lets out only what it has room for, so a send is never longer than 15 ms of the line, and once the bucket is
empty it is 2 ms. At 100 Mbit/s 54 kB are 4.3 ms, and fit. So offload stays on. This is by arithmetic, and I did not measure with offload turned off.

## What pacing gains alone

These are real processes on a quiet host of 32 cores, before proposals were coded, with one run of 30 to 40 s for each cell. The three with 150 validators shared the host. The lines are the scenario's own,
with queues of 20 ms and round trips of 100 ms. Cells give the p99 of undisputed blocks and the longest wait, in seconds, and every run kept all promises.

| Validators, blocks a second | Uplinks | Before | Paced |
|---|---|---|---|
| 150, 23 | 100 Mbit/s | 7.9; 9.5 | 2.6; 3.1 |
| 150, 57 | 100 Mbit/s | 43.7; 47.0 | 4.9; 5.5 |
| 150, 57 | 10 Gbit/s | 2.8; 3.2 | 3.9; 4.2 |
| 900, 6.7 (`wan-900`) | 100 Mbit/s | 9.0; 10.8 | 2.8; 3.6 |
| 900, 6.7 (`realistic`) | Plain loopback | 4.7; 6.4, on 20.0 cores | 4.5; 7.1, on 20.7 cores |

So pacing alone misses the aim of 1.5 times the wait on unlimited lines at 57 blocks a second: it takes 1.8 times what the old link took on 10 Gbit/s. It also made those fast lines 1.1 s slower. My guess is that
each node's first bursts of over 1 MB leave at 95 Mbit/s, and that its trains then hold up the next. Coded proposals shorten those bursts, but I have not repeated this row with them.

The scenario's lines are gentler on the old link than `tc` is. The next runs, of 150 validators and 57 blocks a second, were made on a shared host with a load of 110 to 190 on 32 cores, so even unlimited lines fall short.

| Lines | Link | Verdicts a second | P5 |
|---|---|---|---|
| Unlimited | Old | 33 | Held, p99 32 s |
| 100 Mbit/s and 20 ms, by `tc` | Old | 12 | The run did not end |
| The same, at a load of 180 | Paced | 14 | The run did not end |
| The same, at a load of 125 | Paced | 39 | Held, p99 29 s |
| The same, by the scenario's `lines` | Paced | 42 | Held, p99 26 s |

Under `tc`, starved nodes measured 9 to 287 Mbit/s. The scenario's `lag` holds datagrams inside the process and lets all that are overdue go at once, which undoes the pacing before `tc` sees it.
With `lines`, which queue first and delay afterwards, one node of 150 moved its rate by over half.

## Long round trips

With round trips of 2.4 s, 1% loss and a bare quorum of 31, the longest wait over 24 seeds had a mean of 55.0 s before pacing and 54.0 s after it, and 5 and 3 seeds missed the minute.
Later I tried sending short messages twice on such paths: 52.4 s became 50.1 s, or 49.5 s for messages of up to eight datagrams. I left that out, since a long round trip may also be a full queue.

## Cost, and what is left

The link grew by about 450 lines. The gauge and the spreading of bursts went, but queues with priorities and turns came. One token bucket now serves the pacer, the allowances, the budget of checks, the
serving of history, the courier and the flows. The fetching of history and the courier's bursts are still two transfers.

- A node on a line under 95 Mbit/s loses bursts until it has sounded, which takes 1 to 3 s. It forgets the rate at a restart.
- At 30% loss the rate is only right to about a quarter.
- If most peers have thin downlinks, a node takes its own uplink for thin.

# What a height waits for among 1,023 validators

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

## The problem

In `world-storm` among 1,023 real validators, ordinary blocks had a p99 of 3.3 s against a goal of 2.5. Their waits hardly depend on their work: the median was 1.83 s for blocks of under 50 ms, and 2.06 s for those of 200 to 250.
They depend on the heights that they meet. In spells of two seconds the median ranged from 1.6 to 2.9 s, and the p99 lay only 0.5 to 1.3 s above its own spell's median.

Means over all heights had hidden that. So a run's `measurements.json` now has the steps of every view, with the start of its build and of its checks.

## The roofline

These are means in ms over 150 heights of one run, at `f1788e5b`. The floors are by arithmetic, for the scenario's mix of leaders, a batch of 150 kB, and four cores for each validator.

| Step | Measured | The median under a leader in Europe or America | Floor |
|---|---|---|---|
| From a notarization to the next build | 37 | 24 | 0 |
| Choosing, checking, applying and cutting the batch | 46 | 34 | 15 |
| To the median voter's first piece | 87 | 80 | 60 |
| To its last piece, and its loop's turn | 58 | 50 | 27 on the helpers' uplinks |
| Checking, applying and syncing | 36 | 32 | 12 |
| To the leader's quorum | 111 | 97 | 70 |
| **A height** | **375** | **317** | **185, and 250 by the sampling bound** |
| From there to the finalization | 177 | 131 | 120 |

A block takes the middle four steps twice, the way to a leader twice, and half a height twice. Then come its data and its slowest run, the last two steps, and the way to its client. At the floors that makes a median of about 1.4 s, where we measured 1.95.

No usual step is far from its floor. **The p99 is made by the 23 heights of the 150 that took over 500 ms,** and those had five causes.

## The causes, and what was done

**Spares rested across continents.** In every 16th height, 11 to 18% of the validators saw the batch 170 to 300 ms late, and the quorum waited for farther voters. We took that for the journal's restart until we noticed its period.
A node let its turn as a [spare](spare-voters.md) pass if its usual round trip had once been under 60 ms in 512 views. But that figure is worked out at a burst's first echo, over the few that are fresh, so nearly every node in Europe and America had once had a neighbour's.
The link now keeps a distance for each peer. No spare rests once 32 peers have answered thrice, and a third of them are far. The simulator gives each node its true median, and so never showed this.

**A new leader waited for a pace that had long been met.** It counted 250 ms from when it saw its parent, less one round trip. The parent's build had begun about 200 ms before, and the round trip was 95 ms or a neighbour's 20.
A third of the new leaders in Europe and America waited 45 ms or more. No leader can know that time, but the sampling bound only counts heights a day. So the planner adds up by how much recent heights have exceeded the pace, up to one pace, and the next may be that much sooner.
It takes a twenty-first off log time, which liars can run that fast. A debt is kept too, since each change of leader leaves time out of one step and adds it to the next.

**A surge was noticed three heights late,** once its answers came. A run's first heights took 550 ms, and the blocks of the earlier run's first two seconds had a p99 of 3.6 s. New blocks now count for the answers that they will bring.

**Far leaders waited for their contest.** A candidate listens for a better ticket for 300 ms and a round trip. In Asia and Oceania that outlasts a term of two quick views.
This showed only in the next run, in which their terms began a median of 134 and 196 ms after the last notarization, against 6 in Europe and America. Distance explains about half of that.
A term's last votes also go to the next leader. So one that has them from most validators knows that those have seen no better ticket, and now waits no longer. Showing tickets a term earlier would have done too, but a mass failure could then kill two chosen leaders.

**Some leaders lacked a core.** We looked up eight leaders of long heights. The loops of seven had waited for a core for 200 to 450 ms a second, against 60 on the mean host. They built for up to 246 ms, and collected finalize votes for up to 726.
A leader takes in 3 MB a second and needs about twice a voter's CPU, which eight other validators on its host then compete for. We changed nothing for this. An honest validator that declined to lead would raise the liars' share of the terms, on which the sampling bound rests. The same goes for leaders in Oceania, whose heights take 450 ms.

## What each change gained alone

| Change | Gain | Measured by |
|---|---|---|
| Vain walks end early, and a final height's entries are not copied | Not timed alone | |
| Heights average the pace | Heights of 270 ms in place of 290. `world-storm` went from 2.23 and 2.20 s to 2.26 and 2.14, and its disputes from 3.8 and 3.4 to 3.2. `fast-calm` went from 2.30 and 2.19 to 2.27 and 2.15 | The simulator, on two seeds, with reserves in both builds. The second may also have gained from a change to skip lists |
| Spares do not rest across continents | No traced height had a tenth of the validators 150 ms late, where nine had | One run among 1,023, at `4a879f53`, with the first form of the rule |
| A surge shows in its blocks | The pace slowed two heights at the start, where it had slowed four | The same run |
| Far leaders skip their contest | Not timed alone | |

That run had other changes too, and lacked the last. Its p99s were 3.7 s disputed and 2.9 s undisputed, in place of 4.2 and 3.3. The undisputed median stayed at 1.9 s. Of its 168 heights, 12 took over 500 ms. **The goal of 2.5 s was still missed.**

All of it together, with other changes of the same day, ran against `24f34ae4` on a quiet host of 32 cores. These are three alternating pairs on seeds 7320 to 7322, and P1 to P7 held in all.

| | Before | After |
|---|---|---|
| `world-host`, 20 s: a height, ms | 281, 278, 275 | 254, 254, 259 |
| Its undisputed p99, s | 1.76, 1.94, 2.24 | 1.78, 1.97, 2.05 |
| Its disputed p99, s | 3.0, 2.6, 2.6 | 2.7, 2.6, 2.3 |
| Its cores beside the lanes | 14.6, 13.9, 13.0 | 14.4, 14.1, 14.0 |
| `peak-failure` among 900, for 32 s and so without its crash: undisputed p99, s | 4.8, 4.2, 4.2 | 4.3, 4.3, 4.0 |
| Its disputed p99, s | 7.7, 6.4, 6.7 | 6.2, 6.2, 6.2 |
| Its cores | 21.4, 21.3, 21.5 | 21.2, 20.3, 21.0 |

So heights are 8% shorter in `world-host`, and its waits show no gain. A block waits for half a height twice, which by arithmetic makes 23 ms.

## What was not taken

| Option | Finding |
|---|---|
| Signatures on up to four threads, in shares of 200 or more (`shorter-heights-threads.patch`) | Landed, and taken out again. Among 1,023 the loop ran for 144 ms a second in place of 182, but lacked a core for 67 in place of 27, and the way to the vote stayed at 91 ms. Those hosts have one core for each validator. With four it should save 10 ms twice a height, which no run of ours can show |
| Spares rest only if three-quarters of 32 peers are near, by any echo | Landed, and replaced. On a busy host single echoes look like distance. With that rule and the threads, `peak-failure` on one host took 2.4 cores more than in 0.6.0. We did not separate the two, nor what was lost before them |
| [Reserves for stragglers](reserves-for-stragglers.md) | 0.25 s in the simulator, nothing on machines, and 18% more runs |
| mimalloc, preloaded into the example `height` | The ledger and the plan took 6.5 to 7.7 ms in place of 7.2 to 10.2, in three pairs on a busy host. That is about 1 ms of a height, for a C library in every confined worker |
| The journal's restart on another thread | The 16 heights after a snapshot had no step that stood out. It would put a sync that P2 rests on into a second thread |
| Applying a batch beside its signatures' check | At most that check's 5 ms, and only where cores are idle. Not built |
| A leader builds before its certificate has left | 18 ms in every second height, and half of the voters would get that certificate 40 ms late. Not built |
| Finalize votes for the next leader too | About 100 ms of finality in a tenth of the heights, by arithmetic. Without Oceania altogether the simulated p99 falls by only 0.13 s. Not built |
| Closing a block in the height of its last answer | The ledger does so already |

## Running before logging

It is the one large saving left, and it was not built. From a block's arrival at the leader until its runners see it, about 400 ms pass in which they could fetch and run it.

The cheapest safe form needs no new order. A leader knows its own beacon, so it can give a block its window on arrival, and tell that window's 40 validators at once.

- The producer still chooses no order that the bound has not counted, since every window of every height is a try already.
- The leader admits the block by the door's rule before it tells anyone. A lying leader can waste a term's fetches, as it can by logging.
- It costs a leader 10,000 more datagrams a second, about as many as it receives. Its loop is already the first to fall behind, so the notices would need relays.
- If the runners only *fetch* early, no rule changes, and the gain is the fetch: 150 ms in this scenario. A later release can add that under this protocol.
- If they also run, the gain is up to 400 ms. But C5 and C6 take a reading that is longer than its block's age in the log for a lie, so that needs a new protocol.

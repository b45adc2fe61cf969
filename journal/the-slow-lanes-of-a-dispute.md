# What the slow lanes do in a dispute

Date: 2027-01-10 · Kind: decision · Crate: planner · Status: stands

## The problem

Most disputed rows lay 2 to 9 s above [their floors](the-floor-of-a-dispute.md), and `realistic` had gone from 5.2 to 5.8 s. Counts of reports by age did not say why.
So we printed a slow dispute as a grid, with a row for each height and a column for every tenth validator, sorted by speed. Each cell had the task's priority, and whether the lane really ran it.
That is in `the-slow-lanes-of-a-dispute-trials.patch`, with the trials below behind environment variables. It showed four things.

1. **Slow lanes idled as a burst built up.** A crew counted each run's own time twice, to keep runs that had begun. So a lane that needed 4 s was booked only once the others' queues were 6 to 8 s long. And idle lanes joined only a block that was alone.
   `realistic` has 24 disputes, so its p99 is its longest, and the longest that we traced were two long blocks within seconds of each other. The slowest 30% of the machines then had no task for the second.
2. **Quick disputes took a head start's reserved place.** Places were counted for the whole network, so a dispute that waited for the dead held one on every validator. In `large-peak` a long run stood behind the seats from 4 to 10 s of its age.
3. **Slow machines began a long run only once the dead were found out,** about 5 s after a crash, and then needed 9 s. They were invited from the start, but their lanes were never idle.
4. **A false objection cost two signatures of every validator,** a reading and a report, where 0.6.0 took few readings. Every node verifies both.

## What stands

Waits are simulated, in seconds: the mean over seeds from 100 of each seed's disputed p99, and the undisputed one after the slash. `realistic` has 12 seeds, and the other single lanes six. `large-peak` has three, cut to 70 s with the crash at 20 s.
Differences under 0.5 s in the first two columns, and under 1 s in the others, may be chance.

| On single lanes | `realistic` | `silent-third` | `peak-failure` | `storm-40`, and its mean wait |
|---|---|---|---|---|
| Before | 5.73 / 3.04 | 11.7 / 4.8 | 12.6 / 4.3 | 18.6 / 3.9, 10.3 |
| A run's time counts once | 5.55 / 3.05 | | | 18.8 / 4.0, 10.1 |
| And one that has not begun costs a median run more, and idle lanes join long runs | 5.38 / 3.05 | 11.1 / 4.3 | 12.3 / 4.3 | 18.0 / 4.0, 9.7 |
| It costs four | | | 11.7 / 4.3 | 17.3 / 4.0, 9.4 |
| And they join the youngest | | | 11.3 / 4.2 | 17.5 / 4.0, 9.2 |
| It costs 15 | | | | 18.3 / 4.1, 9.7 |

We took a price of three. It makes use of idle time: a lane that has begun as a spare gets into the crew, and frees a quicker one for the next dispute.

| On ten lanes | `large-peak` |
|---|---|
| Before | 18.5 / 10.1 |
| Reserved lanes are counted for each validator | 16.9 / 10.3 |
| And everyone joins a long run on them, with the changes above | 13.2 / 10.7 |

[Larger crews](crews-before-seats.md) had been taken back, since false claims of lanes made honest single lanes put disputes first. A validator now reserves only half of its own.

Only the first four margins of an objected block's order vote now. Its readings fell from 779 to 129, and its wait went from 2.69 to 2.72 s.

## On new seeds

These are medians of five seeds from 424200, on which we had traced one run of `realistic` and tuned nothing. Before is `5c762725`, and after is `9c657ff4`, which has the release's other changes too. No good block was rejected.

| Scenario | Before | After | Goal | Floor | Beside seats | Punished before, and after |
|---|---|---|---|---|---|---|
| `realistic` | 5.8 / 3.0 | **5.3** / 3.0 | 4.5 | 3.2 | 3.3 | All 120 |
| `peak-failure` | 10.1 / 4.2 | 10.2 / 4.3 | | 5.1 | 6.0 | 394 and 393, of 395. The two were never backed |
| `silent-third` | 11.8 / 5.0 | **10.5** / 4.2 | 10 / 6 | 6.6 | 8.1 | All 95 |
| `storm-40` | 16.8 / 3.9 | **15.4** / 3.9 | 13 / 4 | 6.9 | 8.5 | All 735 |
| `silent-objectors` | 181 / 5.0 | **185** / 5.0 | 170 / 5 | 141 | 185 | It has no bad blocks |
| `large-peak` | 16.4 / 10.2 | 11.8 / **10.0** | 13 / 9 | 9.4 | 9.4 | 264 and 265, of 265 |
| `large-site-cut` | 13.0 / 9.4 | 10.7 / **9.6** | 12 / 9 | 8.7 | 8.7 | All 265 |

Figures in bold miss their goals. The log adds about 1.4 s to a floor, so `realistic` cannot reach its goal. The last three rows' floors are the earlier entry's.
On three seeds, `storm-four-lanes` went from 9.8 / 2.8 to 8.4 / 3.1 s on a fifth more busy lanes, `cheap-storm` from 7.0 to 6.1, and `cartel` from 5.1 to 4.7. `boasters` and `runaway-flood` did not move.
In `silent-third`'s six tuning seeds the slashes fell from 9,802 to about 9,300, with every backer punished. Most are the same covering liars again and again, and we did not trace the difference.

**`realistic` had not become slower.** On twelve seeds from 100, the mean p99 is 5.89 s in 0.6.0, 5.73 s before these changes and about 5.35 s after. Single seeds of 0.6.0 range from 4.9 to 6.6 s, so the step from 5.2 to 5.8 on five seeds was probably chance.

**One seed of `silent-objectors` got much worse.** In 424200 the undisputed p99 is 49 s, where it was 5. From 15 to 100 s few blocks get a class, and the silent third is no longer written off. We put the changes alone on the earlier commit, and ran those five seeds. **Letting only the front vote is the likely trigger:** it stalled one seed alone, and two with the other changes. Those alone stalled none, nor did the earlier commit.
`the-slow-lanes-of-a-dispute-all-vote.patch` takes it out, at the price of 650 more readings for each false objection. It came too late to be built or run.
In the other seeds the open disputes rise to 240 and new blocks get their classes. In this one they stay near 60, which fits W5's rule that a short block's dispute goes before all blocks less than 10 s older.
That rule is older, and five seeds do not show that it never did this before. It is open, as a part of K10.

## Real processes gained nothing

`peak-failure` ran among 900 processes on an idle 32-vCPU AMD EPYC, cut to 60 s: lies from 8 s, and the fifth dead from 25 s on. The releases alternated, old first, on seeds 9501 to 9503 with a CPU share of 0.01.
Every run punished all 18 bad blocks and kept every promise.

| | 0.6.0, `779b9b5e` | `9c657ff4` |
|---|---|---|
| Disputed p99, s | 12.8, 14.9, 14.2 | 13.7, 14.8, 14.6 |
| Disputed median | 6.6, 9.8, 5.9 | 7.2, 8.8, 6.3 |
| Undisputed p99 | 7.0, 8.5, 5.7 | **9.2, 10.5, 6.4** |
| Cores beside the lanes | 20.1, 19.3, 18.7 | **22.0, 21.6, 21.5** |
| From a batch's arrival to its vote, ms | 167, 162, 121 | **257, 246, 211** |
| From its notarization to its finality | 193, 181, 154 | **278, 279, 216** |
| Entries of an undisputed block | 47.6, 48.5, 47.2 | 44.3, 44.6, 43.7 |

The disputed ranges overlap, and **the undisputed wait is worse in every pair.** The host is nearly full, the nodes use 2.3 more cores on fewer entries, and each vote comes 90 ms later.
The second column has all of the release's other changes too. We did not find which costs that CPU. In the simulator the ledger and the plan together take 1.2 ms of a height, which would be about 3 of the 22 cores.
[Signatures on four threads](shorter-heights.md) and [tosses](tosses.md) are suspects, and neither was timed alone on this host.

The threads were then taken out. We repeated the runs on the same seeds with `1f161453`, which has further changes too.

| | 0.6.0 | `1f161453` |
|---|---|---|
| Disputed p99, s | 15.5, 19.6, 13.2 | 13.9, 14.1, 13.3 |
| Disputed median | 7.1, 10.6, 6.4 | 6.7, 8.6, 5.2 |
| Undisputed p99 | 7.4, 10.1, 5.8 | **7.9, 11.2, 8.6** |
| Cores beside the lanes | 20.3, 19.5, 19.0 | **21.1, 21.0, 20.5** |
| From a batch's arrival to its vote, ms | 177, 180, 138 | **226, 235, 179** |

The median dispute is quicker in each pair. But 0.6.0's own p99 on one seed moved from 14.9 to 19.6 s between the two sets, so we claim no gain, and the earlier 19.5 against 17.3 s was within that noise too.
About half of the further CPU is gone. The undisputed p99 is still longer in every pair, and its cause is not found.

In the first set, the median dispute's traces give 0.6 to 0.9 s for the log to bring the block, 0.6 to 0.8 s until a lane is asked, and 0.5 to 0.9 s in its queue. The last tenth of the reporters wait 0.9 to 1.9 s for a lane, and run for 2.6 to 3.0 s.
Heights average over 550 ms there, and idle lanes then join nothing.

## What is left is the lanes' capacity

In the worst burst of `peak-failure`, the slower half of the living lanes spent 72 to 79% of their time on runs that were counted, 16 to 23% on seats, at most 4% on runs that were dropped, and at most 4% idle.
So little is wasted. But `storm-40` offers four-fifths of what the lanes carry, and in a burst of a minute each 1% of capacity is over half a second.
A greedy schedule that knows all speeds, gives seats their share and wastes nothing takes 12.3 s on the six seeds, before the log's 1.4 s. So its goal of 13 s is out of that schedule's reach too.

**Moving seats to the fast machines** was not built, since it moves too little. In that burst 430 of the 720 living lanes were full. Passing over one of those takes two further seats, and more than half of them fall on full lanes again.
A skip list has room for 120, which by arithmetic frees 2.6% of the full lanes' capacity. In `storm-40`'s worst burst all but the quickest tenth are full. With seats that cost nothing (`traffic.work = "10ms"`) it takes 11.9 s in place of 15.4, and a full list would move about an eighth of them.

## What lost

| Trial | Result | |
|---|---|---|
| Only the lanes that a crew would wait for put it before their seats | `realistic` 5.62 / 3.15. `silent-third` 10.6 / 4.7 against 11.1 / 4.3. `peak-failure` 12.5 / 4.6 against 12.3 / 4.3 | It only moves the wait |
| Head starts go before seats once they are overdue | `realistic` 5.72 / 3.72 | The same |
| Beside a bare quorum, long runs go first at once | `silent-third` 11.1 / 5.4 against 11.4 / 4.0 | The same |
| A block's first plain vouch hastens a height | A long block's mean wait fell by 0.17 s, and no p99 | Such vouches are free, so liars could keep the pace above what the sampling bound allows |
| All long runs go by their blocks' ages | 12.3 s in `peak-failure`, and 18.4 in `storm-40` | No gain |
| Two or three times the spare reports; twice the last reports before seats | No gain beyond chance | Fewer spares and no last reports cost 1.5 to 2.3 s |
| A crew keeps last height's members; 20 head starts in place of five; idle lanes join on slow heights | With rounds of 550 ms, 14.2 to 14.9 s against 15.0 | `the-slow-lanes-of-a-dispute-slow-heights.patch`. The joining kept 90 more lanes busy |
| A lane that holds a long run begins no second one | `large-peak` 16.0 against 16.9, and 12.7 against 13.2 | A new crew's run goes to the lane with the least urgent work, which is often one that holds another. It may be a gain, but three seeds do not show it |

## Which of the study's changes are in

`direct`, `eager`, `early` and `reserve` were in. `join` is now, for long runs. `no-stragglers` is in as [a shorter wait](early-reports.md#the-stragglers-second), since none at all lost 43% of the slashes.
`hopeless` [punishes fewer](the-floor-of-a-dispute.md#third-down-cannot-take-8-s). `no-loan` is not in and was not tried again: it puts disputes behind the seats, and so helps only undisputed blocks.

## Wrong guesses

- We took 9% of the lanes' time for waste, from a whole run's sums. Most of that was spare runs in idle time.
- With `--entry-cost 500us`, `peak-failure` took 20 s, much as on real processes, and we spent three rounds of trials on it. The simulator stops all lanes while a batch's entries are checked, so they idled for a sixth of the time. `--vote-round` slows heights without that.

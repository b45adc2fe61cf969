# Work that follows capacity, and why an outage is still slow

Date: 2027-01-10 · Kind: decision · Crate: planner · Status: stands

## The problem

In `world-outage` the fastest 245 of 1,023 validators are cut off for 40 s, at 250 blocks a second. The goal is a p99 of 8 s disputed and 6 s undisputed. The surviving lanes were thought to be under 60% loaded, so waiting seemed to be creating work.
**The goal is missed.** The simulator now gives 10.2 / 10.5 s, and 1,023 real validators gave 42.9 / 40.7 s. Pairs are disputed / undisputed p99s in seconds.

[A patch](work-that-follows-capacity.patch) has the timeline and the switches of the trials. The *short outage* is the scenario with its cut at 20 s, run for 42 to 48 s. Unless it says otherwise, a simulated figure is one seed that I tuned on, and a difference under a second is noise.

## Where the time goes

This is the short outage with the changes below, on two seeds.

| Seconds after the cut | Verdicts a second | Seats for a new block | Lanes busy: the mean, the slowest 40% | What happens |
|---|---|---|---|---|
| Before | 250 | 39 | 45%, 65% | |
| 0 to 2 | 120 | 40 to 50 | 25 to 45%, 35 to 55% | On one seed the log stands still for about 2 s |
| 2 to 4 | 150 to 185 | 60 | 87%, 90% | The lost are written off and named. Open blocks get further seats |
| 4 to 14 | 170 to 195 | 62 | 80%, 96% | No list counts yet. A short term takes 0.52 s, and two usual views 0.62. The slowest tenth has 4 to 5 s of work queued, and the median 1 s |
| 14 to 19 | 130 to 200 | 45 | 80%, 95% | The list counts, and the lanes finish the dearer blocks |
| From 19 | 230 to 290 | 45 | 79%, 93% | The backlog hardly shrinks |

## The floor

All of this is arithmetic, from the 163 ms that a mean run held a lane before the cut.

- **The lanes are not under 60% loaded.** A full list raises the margin from 37 to 44. The 60 slashed liars come last in every order, so 688 machines take the seats, and those are 13% slower. That is 74%, and disputes add 10%. The slowest would need about 150%.
- **Without a list a block needs about 60 runs,** and no rule can do with fewer. Telling 73% of answers from the liars' 33%, at a chance of 10^−12, takes that many by the likelihood ratio. Passing over a slow machine then costs four more runs. So the slowest machines set the rate, at about 180 a second.
- **So the wait is set by the list's delay.** A stall of 2.5 s and 12 s at 70 too few leave about 1,450 blocks. At 250 to 290 a second that is 5 to 6 s, on top of the usual 2.5. The floor under today's rules is about 8 s.

## What was changed

| Change | Before | After |
|---|---|---|
| **No one is written off for its queue, and leaders spare the slow by their lists** (W14). A long queue used to get a validator passed over and still seated, which lengthened the others' queues until they were written off too. Among 300, a quarter of whom die, with all three changes | 67 runs a block, 34.8 s | 45 runs, 6.6 s |
| The sparing alone, in the short outage | 16.2 / 12.0 | 14.5 / 10.3 |
| The same on heights of 650 ms | 14.3 / 13.1 | 11.8 / 12.0 |
| **Spare places follow the lanes** (E1). A shard's rate is its places over a block's wait, and the 25 hot shards had 375. On heights of 650 ms | 17.4 / 15.8 | 11.8 / 12.0 |
| The same among 300, with ten hot shards on heights of 1.2 s | 15.8 | 4.0 |
| The same in the short outage, on the simulator's own heights | 12.6 / 10.2 | 14.5 / 10.3 |
| **A hedge waits 200 ms and a height at least.** With a `back_limit` of 500 ms, half of the answers that were on time looked overdue. In `world-storm`, measured at 250 ms | 49.7 runs, 3.6 / 2.5 | 43.0 runs, 3.7 / 2.5 |

Lists also no longer name the slashed, who come last anyway and took up to 60 of their places.

**A liar gains nothing new by the sparing.** The ledger already took any list of up to `f` names, and the bound assumes the worst one. A validator that claims to be slow is spared, as it would be by staying silent. Those who are late are named first, so such claims cannot crowd out the dead.
A third that claims to be quick lowers the median, so that more honest machines are named. That costs up to a sixth more runs, as their silence would. This is by argument.

One cost showed in a story. With hedges 50 ms later at every `back_limit`, a slow liar gave only 25 readings in four minutes and was never flagged. So the least wait is 200 ms, which changes nothing from a `back_limit` of 1 s on. That story passes narrowly, and a spared liar is probably flagged later than before.

On five new seeds from 731000, the whole `world-outage` has a median of 10.2 / 10.5, and its worst seed 13.0 / 11.7. Of 230 bad blocks 229 were punished, and the other had no backers. I did not run those seeds without the changes.

## What did not help

These are in the short outage, whose figure was about 12 / 10.

| Trial | Result |
|---|---|
| No price for runs on full lanes; a quarter of it; ten times as much | 12.7 / 12.6; 12.0 / 11.3; 16.5 / 10.9. Passing over more takes more from the lanes than it saves. The first two let only one block be overdue |
| No short terms | 12.6 / 11.5 |
| Short terms without the votes that end them | 11.7 / 9.6, against 14.5 / 10.3 |
| Only one block may be overdue | 9.0 / 9.5 and 9.6 / 10.0. But one bad block of 20 went unpunished in three of nine runs, and such blocks are what mends a crash on single lanes. It is worth another look |
| Overdue only beyond 1.5 times the median age; no stand-ins for such blocks on full lanes; sparing all above the median | Within the noise, on two seeds |
| Lists that count after 3 terms, which is unsafe | 9.0 / 7.5. That is about the most that any quicker list could gain |

**A quicker list that is safe** needs randomness that liars cannot know when the list is named. One way needs no shared key: fix the list and a set of `f + 1` living validators, and mix in the sum of just their BLS signatures, which is unique.
It would take about three heights. But any one member can withhold its signature, so a single liar would force the slow way about half the time. I did not build it. A threshold beacon has no such flaw.

## Real processes showed no gain in the wait

**Among 1,023 on 120 machines,** one run each, the p99s went from 44.1 / 43.1 to 42.9 / 40.7, and the undisputed median from 8.3 to 11.8 s. Other changes were in that build too. Runs fell from 60.7 to 54.6 a block.
The first run's rate of 178 a second is what 375 places and waits of 4.5 s allow, and I expected more places to mend it. That was only the first limit. In the second run's traces, blocks that were logged up to 30 s after the cut still had 55 to 68 seats.
So no list counted until then, on heights of 0.78 s. The slowest fifth waited 3 s for a lane and the faster half 0.5 s, and the rate was the simulator's for that phase. I did not find out whether short terms were in use.

**Among 180 on 19 cores** ([the scenario](outage-on-a-host.patch)), release builds with and without the three changes ran alternately. P1 to P7 held, and all 26 bad blocks were punished in every run.

| Seed | Without | With | Runs a block | A height, s | The cores' wait for their host, s |
|---|---|---|---|---|---|
| 7701 | 12.8 / 14.0 | 15.5 / 17.4 | 68.1, 66.1 | 0.34, 0.43 | 45, 343 |
| 7702 | 14.3 / 15.5 | 11.7 / 13.2 | 67.5, 60.1 | 0.34, 0.34 | 3, 13 |
| 7703 | 18.9 / 17.2 | 17.5 / 18.6 | 67.7, 65.0 | 0.37, 0.41 | 63, 88 |

The undisputed median is worse with the changes, at 17.4 against 15.5. The waits follow the heights and the host's noise, and the first run with the changes had the overload runs beside it on other cores. So this shows fewer runs, and nothing about the wait.

## Twice the capacity

These are single runs of `python -m lab.overload`, with a release build.

| Scarce | Capacity found | Offered | Delivered, of that capacity | The backlog lasted | p99 before, and from 15 s after |
|---|---|---|---|---|---|
| Lanes (`lanes.toml`) | 12 a second | 24 | 1.25 | 22 s | 2.5, 1.5 s |
| CPU (50 validators on four cores) | 191 | 383 | **0.26** | 44 s | 1.5, 0.6 s |

The lanes pass, though a share above 1 shows that the search for their capacity stopped early. **Short of CPU the network still collapses.**
In a profile of a dev build with about 8,000 blocks waiting, 39% of the nodes' CPU went to the HTTP and runtime threads, and the loop's largest items were look-ups in the ledger's maps. So the likely cause is that each waiting block is sent again and again, and looked at each time. That work grows with the backlog.
The next step is to make a turned-away client wait longer as the line grows, and to refuse it before any work is done.

# Where the slowest blocks wait

Date: 2027-01-08 · Kind: decision · Crate: planner · Status: stands

## The problem

On 900 processes `realistic` took 6.6 / 3.9 s against a goal of 7 / 3.5, and `peak-failure` 17.2 / 10.0 against 15 / 6. A pair is the p99 wait in seconds of disputed / undisputed blocks.
[A patch](the-slowest-blocks/trace.patch) records every duty, answer and logged vote, on real processes and in the simulator alike.

*Slow heights* below means the simulator with `--vote-round 300ms --entry-cost 300us`. That gives `realistic` 6.8 / 3.9, as on real processes.
The *short peak* is `peak-failure` cut to 90 s, with its crash from 35 to 70 s.

## The profile

**Real lanes are on time.** In a real short peak on a busy host, a lane with one duty answered a median of 0.00 s later than its run explained. Before the crash a height took 0.87 s, and the median undisputed block 5.3 heights.
Of those, 1.3 passed before lanes saw it, 1.1 from an answer to the log, and 1.5 from the deciding height to the client. I traced `realistic` only in the simulator.

| The slowest blocks, on slow heights | What they wait for |
|---|---|
| `realistic`, undisputed | Two seconds of heights, and a block of 0.8 s on a machine that is twice as slow |
| `realistic`, disputed | The class at 4.5 s, the opening at 4.9 and the quorum at 6.2 |
| `peak-failure`, undisputed | Round after round of stand-ins, in the ten seconds after the crash |
| `peak-failure`, disputed | The slower half of the lanes, behind four or five runaway blocks that came within seconds. Half of the reports come at the opening |

Those rounds have three causes. A dead validator looks idle, so it is the first choice as a stand-in. It is found out late if the forecast has it busy with disputes. And hedges run only on idle lanes, of which a peak has none.

## The limits

The floor is a run of 2 s on the slowest machine that a quorum needs, all lanes being free, plus two heights and three rounds of votes. A quorum of 900 needs a machine that is 1.31 times slower than the median, and one of 720 needs 1.71.
"With bursts" adds the queue of a fluid model, in which the lanes' whole capacity serves disputes that arrive at random. It is an estimate, and too hopeful where one run takes as long as the queue.

| Disputed | Floor | Runaway blocks a minute, offered / possible | With bursts | Goal |
|---|---|---|---|---|
| `realistic` | 4.1, or 4.8 on slow heights | 3 / 45 | 4.9 | 7 |
| `peak-failure` | 4.9 | 17 / 26 | 9.6 | 15 |
| `storm-40` | 4.1 | 40 / 46 | 13.6 | 15 |
| `silent-third` | 5.8 | 4 / 15 | 9.2, without its censors | 13 |
| `third-down` | 6.0 | 5 / 9.5 | 14.3, without D3's 28 s | 15 |
| `large-calm` | 8.6 | 1 / 154 | 8.6 | 10 |
| `large-peak` | 11.5 | 13 / 50 | 12.7 | 22 |

An undisputed block of 0.8 s takes 1.2 s if its walk passes over the slowest quarter, which costs half as many runs again. With the log that is 2.5 s, or 3.1 on slow heights. At the target's size the run alone takes 3 s.
A third of 0.4.0's waits would be 3.9 / 1.9. **Both lie under the floor.**

## What each change gained

These are mean p99s of the short peak on slow heights, over 24 seeds that I tuned on. A disputed difference under 0.5 s is noise.

| | Waits |
|---|---|
| Before | 15.8 / 9.0 |
| Overdue blocks go first, their hedges become seats, and they prefer validators who have been heard | 16.7 / 6.3 |
| Only the oldest third of the open blocks may, or the oldest sixth | 16.3 / 6.2, or 16.1 / 6.6 |
| A sixth, and long disputes pass the seats up to eight a lane, not three | 15.7 / 6.7 |

A quarter was chosen. Without any such bound, nearly every block of `large-peak` was overdue, and its disputes went from 24.5 to 32.5 s. With it they stayed at 24.2, and undisputed blocks went from 14.7 to 12.4 (three seeds, cut to 110 s).

By themselves, in medians of 12 or 18 seeds: going first took undisputed blocks from 8.6 to 7.4, and seated hedges on top of that to 7.0. On usual heights, seated hedges alone gave 7.0 → 6.7, and preferring the heard alone 7.0 → 5.5.

## Real processes showed no gain

These are short peaks on 900 processes, alternating on a quiet host of 32 cores, with the trace on and only the planner changed. P1 to P7 held in all six.

| Seed | Before | Now | Bad blocks punished |
|---|---|---|---|
| 9101 | 15.5 / 9.7 | 14.2 / 8.8 | 31 → 31 of 31 |
| 9102 | 18.5 / 13.2 | 20.0 / 15.0 | 29 → 31 |
| 9103 | 15.0 / 7.8 | 18.0 / 8.2 | 31 → 31 |

Two of three seeds got slower, and both medians lie within the earlier range. Three runs cannot tell a small loss from noise. **The goal of 15 / 6 stays missed there.**

So my guess that the real tail is the simulated one was mostly wrong. In two seeds the slowest blocks came 25 to 35 s after the crash, behind a burst of runaway blocks, and even the median undisputed block then took 6 to 12 s.
A rule for the oldest few cannot help that. With `--entry-cost 500us` the simulator gives those seeds 17.5 / 7.8, 21.4 / 8.7 and 15.0 / 7.2, so it has the disputes about right, and is still too hopeful for the rest.
The host was 80% busy. The median answer took 0.3 s to be logged in a calm, 0.8 s in that burst, and 1.1 to 1.7 s once the 180 had restarted. I did not trace that backlog lane by lane.

The rule stays for its simulated gains, which stand for validators with machines of their own. No run on such machines has confirmed them.

## What failed

[One patch](the-slowest-blocks/trials.patch) holds all of these, each behind a variable. It applies on top of the trace, to the code before the changes above.

| Trial | Result |
|---|---|
| Expecting an overdue seat to take twice as long again | Nothing beside the rest |
| Blaming the silent for their hedges too; half the grace | Nothing, and the worst seeds got worse |
| Disputes in the order of their blocks' ages, with or without the quick ones first | At most 0.2 s |
| Head starts as high as disputes, or before the seats | Disputes gained nothing, and undisputed blocks lost up to 2 s |
| Hastening the class from the backing on | Nothing in `realistic` or the peak |
| No hastened class beside other disputes, and no spare reports | Disputes lost 1 s |
| Crews that spare slow lanes more, or less; twice the spare reports; idle lanes on slow heights too | Nothing, or up to 1.5 s worse |
| Runs twice as dear where lanes are full | 3% fewer entries, but `third-down` lost 0.7 / 0.5 s |
| No short terms | No change at 900, for 4% more runs |
| Passing over any seat that would take over 1 s | `realistic` undisputed 3.9 → 3.8, for 9% more runs |

No order of work moved the disputes of `storm-40` or `peak-failure` by more than a second. They need lanes, or shorter heights.

## The final figures

These are simulated medians of 16 new seeds, or 5 for `large-*`, from `waits SCENARIO --seed 990000`. P1 to P7 held in all. The [earlier figures](limits-of-the-lanes.md) are from other seeds, and bold ones miss their goal.

| | Earlier | Now | Goal |
|---|---|---|---|
| `realistic` | 5.7 / 3.1 | 5.6 / 3.0 | 7 / 3.5 |
| `peak-failure` | 14.4 / 5.3 | 13.0 / 4.5 | 15 / 6 |
| `cheap-storm` | 6.8 / 3.1 | 6.7 / 3.1 | 10 / 6 |
| `storm-40` | 19.0 / 4.3 | **18.2** / 4.0 | 15 |
| `silent-third` | 14.1 / 6.0 | **14.1** / 6.4 | 13 |
| `third-down` | 27.8 / 7.8 | **24.8** / 5.5 | 15 |
| `large-calm` | 8.7 / 5.8 | 8.7 / **5.7** | 10 / 5 |
| `large-storm` | 10.0 / 6.5 | 10.0 / **6.2** | 13 / 6 |
| `large-peak` | 22.5 / 15.1 | **24.4** / 10.8 | 22 / 12 |
| `large-cartel`, shards that do not flood | 10.6 / 14.4 | 17.7 / **15.3** | 30 / 12 |

The disputes of the last two got slower, and I traced neither. In `large-cartel`, 11 of 1,650 bad blocks had three plain vouches and still no dispute.

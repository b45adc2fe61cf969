# Contests for leading that ended late

Date: 2027-01-10 · Kind: decision · Crate: ordering · Status: undone

## The problem

In `world-storm` among 1,023 real validators, at `2a8ee064` with seed 9501, ordinary blocks took 1.95 s at the median and 3.18 s at the p99. The goal is 2.5 s.
No view failed. But a table of every view's steps showed that **10 of 95 terms began 200 to 480 ms after the last notarization,** where the others began within 100. Their leaders were on all continents, and several had cores to spare.

A candidate drew its ticket on the first tick after the term before its own had begun. It then waited 50 ms for each rank, which ticks round up to 100. With a hop each way, voters knew the winner 220 ms into that term on average, and up to 680 ms.
But two quick views last only 420 to 520 ms, and their last votes leave about 100 ms before that. Voters who do not know the next leader by then [send it no votes](shorter-heights.md#the-causes-and-what-was-done). It must then listen for a better ticket for 300 ms and a round trip.
Answers that miss a term's last batch get no copy to it either.

The simulator has no tickets, and so never showed this.

## Options

The first two columns are from a small model of the four continents, which gave 4% late terms where the run had 10%. The last is of real replicas and links in virtual time, on three seeds, and without the patch's limit to brisk networks:

```sh
cargo run --release -p lattice-ordering --example spread -- --validators 60 --batch 100 --continents --loss 0.001 --pace 200 --views 300 --seed 1
```

| A candidate draws | Terms over 150 ms late | Voters who learn the winner too late to copy their answers | Late terms of 150 |
|---|---|---|---|
| On a tick after the term before has begun, as it did | 4.1% | 53% | 9, 8, 6 |
| At that moment, with an alarm for its rank | 1.0% | 30% | Not built |
| The same with 25 ms a rank | 0.5% | 24% | Not built |
| **On a tick after the proposal that will end the term before that** | 0.7% | 17% | 0, 0, 0 |
| At that proposal itself | 0.2% | 6% | 0, 0, 0, without the alarm |

We built the fourth, and `contests-that-ended-late.patch` has it with its test. It begins a contest about 175 ms sooner, and needs no alarm. The fifth gained nothing that we could measure.
A shorter contest was not tried, since a better ticket that comes after a proposal splits the votes, and that costs the whole term.

**It has a price.** For those 175 ms of each term, three leaders are known in place of two. If a quarter of the validators fail at once, that adds 0.08 dead leaders to about 0.5, by arithmetic.
So the patch does it only while a node allows a view less than a second beyond the usual. On slow links or disks, and after several failed terms, a term outlasts the contest anyway. A ticket depends on its term alone, so liars get no further try.

## Why it was left out

Taking those gaps out of the run's own timeline moves its median from 1.95 to 1.88 s, its 90th percentile from 2.57 to 2.45, and its p99 from 3.18 to 3.05. So it cannot reach the goal.

We then ran three builds among 1,023 real validators, once each, on the same hosts and that seed. The hosts were noisier than before. The second has another change to the planner, and the third that change and four reserves.

| `world-storm` | With the patch | Without | Without, and with reserves |
|---|---|---|---|
| Terms over 150 ms late | 4 of 81 | 8 of 74 | 5 of 87 |
| The same after the run's first 4 s | 2 | 7 | 4 |
| The undisputed median and p99, s | 2.0, 3.6 | 2.2, 3.5 | 2.0, 3.6 |
| The disputed p99, s | 4.2 | 4.7 | 4.5 |

In the first minute of `world-outage`, 6 of 72 terms were late with it and 6 of 70 without, and the longest delays were 534 and 290 ms. Most of those followed long terms, and their leaders' loops lacked cores, so an earlier contest could not help.

**Late terms may have halved in the storm, but so few do not show it, and no wait moved.** Since it has a price, it is not in the product. Try it again on hosts that keep their cores, where late terms would be a larger part of the tail.

## What is left of the tail

Blocks that met no late term, and came after the run's first 11 s, still had a p99 of 2.88 s.

**Stragglers make that.** On 14 of the 120 hosts the hypervisor took 20 to 60% of the cores' time, and the validators of the worst four saw some batches 1 to 2 s late. A block needs every one of about 40 seats, so most have a seat on such a host.
Where over a quarter was taken, answers came 1.2 s after the logging at the 90th percentile, against 0.47 s elsewhere. A stand-in is asked only once the log shows a seat overdue, which was 0.7 to 1.4 s after the logging, and its answer is logged 0.75 s later still.

We replayed the 172 traced blocks with [reserves](reserves-for-stragglers.md) whose answers were drawn from the block's own. That ignores their load, and proved too hopeful: the real run with four, above, gained nothing at the p99.

| Reserves | From the logging to the verdict, ms: the median | p90 | p97 |
|---|---|---|---|
| None, as measured | 1,104 | 1,472 | 1,822 |
| 4 | 973 | 1,293 | 1,493 |
| 8 | 935 | 1,182 | 1,348 |

Leaders in Oceania had at least 12 terms, whose heights took 450 ms and whose verdicts were final 150 to 300 ms later than others'. That is distance.

## Wrong guesses

- I expected failed views, since the run before had four, and a single one delays a twentieth of a minute's blocks. This run had none, and the same p99. Those four are still unexplained.
- I expected the late terms to vanish, as they did in virtual time. A starved leader is late as well, and virtual time has none.
- I suspected that a leader's soundings of its uplink held its proposals up. None of the late leaders had had a datagram dropped.

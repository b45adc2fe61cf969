# Windows, and the tries that they give to liars

Date: 2027-01-10 · Kind: decision · Crate: rules · Status: stands

## The problem

In 0.6.0 a height had 16 independent orders. At 250 blocks a second a height has about 75 blocks, and 16 samples of 37 reach only about 45% of 1,023 validators. Those got all of the height's blocks while the rest were idle.
A study of the log found this in the simulator at 682 blocks a second, where such blocks queued for 1.8 s.

More orders would spread the work. But a lying leader sees each order before it fills it, so each is a try at [the bound](one-order.md).

## Options

These simulated p99s are the study's, from its prototype with sheets. The figures of the change as it landed were lost.

| A height's orders | 682 blocks a second | 227 |
|---|---|---|
| 16 independent ones | 5.5 s | 3.1 s |
| As many independent ones as there are windows below | 4.8 s | |
| **Rotations of one shuffle, spaced evenly** | 3.5 s | 2.7 s |

Independent samples overlap by chance, and rotations lie side by side. Each rotation is itself a uniform order, so the chance for one try is the same, and the union bound over a height's windows needs no independence.
Blocks take the windows in the order of their reversed bits, so that any number of them lie evenly. A height has as many windows as the bound affords. Above 900 validators the ledger widens the margin by itself, so an upgraded network with 30 checkers keeps the bound too.

## The count of tries was that of a slower pace

The change took over 0.6.0's figure of 13 million tries a day, as 810,000 seeds, and the docs said that this was for a height every 250 ms. No entry derived it, and the test had it as a constant. Here is the derivation.

- In a term, `k` liars hold better tickets than the best honest one with chance (2/3) × 3^−k. The mean of `k` is 1/2.
- With `k` ≥ 1 they can go on in `k` + 1 ways: by any of those tickets, or by a term without a first view. That is 5/6 of a way on average.
- So the tree below one term has 1/2 ÷ (1 − 5/6) = 3 tickets, and each shows as many seeds as an honest term has.
- Liars know their own beacons, so they can search the tree and lead only if it holds a win. It takes them no time.

That makes four seeds for each honest height. At 0.6.0's least pace among 900, which was 430 ms, it gives 804,000 a day, which is close to the old figure. At the new pace of 250 ms it gives 1,380,000. So under heavy traffic the chance had become 8 × 10^−5 a day at most sizes, and not 5.
A tester (a model that wrote none of the code) had checked 33 sizes exactly and found them right, given the constant. It did find that the test had its margins as constants too.

| Mend | Cost |
|---|---|
| **Fewer windows:** 34 in place of 56 among 1,023 | None seen. They still reach every validator, and `world-storm` had an undisputed p99 of 2.5 s with either, on one seed |
| Among 900 that would be 9 windows | A third of the validators would get all of a height's blocks, which is worse than 0.6.0 |
| Margin 36 from 750 validators on | 3% more runs for every block of the network of 900 validators and 40 shards, which never has heavy traffic |
| **No quick pace where 16 windows are not affordable** | From about 760 to 900 validators, heights stay as far apart as in 0.6.0 unless `checkers` is 31 |

The last three rows are by arithmetic. Margin 37 now begins above 950 validators, since 36 could not pay for the quick pace at 1,000.

`crates/rules/tests/sampling.rs` now derives the seeds, takes the margin from the function that the ledger uses, and computes each walk's chance exactly for eleven sizes.

## What the count leaves out

Short terms add a 32nd for their tickets, and under a 50th for their pace. New judges add a 64th. The heights that hasten a dispute are not counted, as in 0.6.0: each needs a dispute, and they stop once heights average three-quarters of the least pace.

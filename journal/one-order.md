# One order for backers and checkers, and the chance a day

Date: 2027-01-06 · Kind: decision · Crate: ledger · Status: stands

## The problem

The design had two orders for a block: its backers' at the logging, and its checkers' at the backing. The bound was stated for one seed, 3.5 × 10^−9 at worst. But a lying leader
knows its own beacons, so it can hold bad blocks ready and back one only in a height whose checkers are liars. With 40 shards and 8 blocks each it sees 15 million seeds a day,
which gives up to 1% a day for an accepted bad block. The aim was under 10^−4.

## Options

All by exact arithmetic over every order of 900 validators with 300 liars, at a height every 0.3 s.

| Option | Chance a day | Cost |
|---|---|---|
| Two orders | About 10^−2 | |
| One seed for each shard and height | 5 × 10^−3 | None |
| Seeds in proportion to the height's step | No gain: the leader chooses the step | |
| Randomness that changes once a minute, and a count for each shard | At best 1.4 × 10^−4, since even 576,000 honest blocks a day are that many tries | Lists that are a minute older |
| A margin of 36 | An eightieth | A fifth more runs for every block |
| Both orders from the logging | 1 × 10^−3: the liars need both lucky at once | |
| **One order, with margin `backers + checkers`; 16 orders a height; more margin for a walk with a list** | **8 × 10^−5** | 39 runs instead of 33, only while a full third is skipped |

One order is what "both from the logging" comes to, with less code. Three backers and then margin 30 is margin 33 in the same walk. That has a single bound which holds however the block was backed, so B4 needs no analysis of its own.
It also lets checkers start at the logging and makes every backer's run count toward the acceptance.

What it gives up is that backers commit their stake before they know the checkers. Against a leader that was worth nothing already. A producer now gets a free try with each block, which the figure includes.

## The walks with lists were the weak ones

| Names in the list | Margin 30 | Margin 33 | 33 × (1 + names ÷ 1,800) |
|---|---|---|---|
| 0 | 9.7 × 10^−11 | 7.5 × 10^−12 | 7.5 × 10^−12 |
| 30 | 4.3 × 10^−10 | 3.9 × 10^−11 | 1.7 × 10^−11 |
| 150 | 4.4 × 10^−10 | 4.2 × 10^−11 | 4.8 × 10^−12 |
| 300 | 1.7 × 10^−9 | 2.0 × 10^−10 | 3.5 × 10^−12 |

My first guess was to weigh silence more. That cannot work: with a full list liars are half of the walk, and their unbroken run of 33 alone has a chance of 4.7 × 10^−11. It has to be the margin.
The worst list was then a short one, whose weight rounds to 1. A sixteenth more for any list brought each walk to 6.8 × 10^−12 or less.

With 16 orders a height, a 17th block shares the first's validators. Forty shards that all send at once put two or three blocks on the same lanes, unless the leader spreads them over heights. No block is delayed or refused by the rule.

The count of tries: honest heights of 0.3 s and liars' of 0.1 s make 92,000 terms a day. On average half a liar holds a better ticket than the best honest one, and each of those can see 4 heights of 16 orders.

## The delay of the lists

At 48 heights, liars who lead 12 terms in a row know an order when they name its list: once in three weeks. At 80 and 84 they need 20 terms, one in 3.5 × 10^9. The price is that a third which falls silent is skipped
only 80 heights later, and until then each block takes about twice the runs.

## The count was wrong: tries multiply

A reviewer who wrote none of this showed that the 8 × 10^−5 above was really 0.01 to 0.24 a day. Every height's beacon went into the running hash. A leader can end its term after 0 to 4 heights,
and the cartel chooses which of its `k` winning tickets to show, so a lying term has 1 + 4`k` continuations. Liars know all their own beacons, and can search that tree ahead of time. With a mean of 7 ways
at a chance of a third the expectation diverges: a run of ten lying terms comes about daily, and offers 2 × 10^10 orders. I had added up what each leader could see, and had not asked what it could pass on.
Protocol 2 had the same flaw.

| Mend | Chance a day, by 200 simulated days |
|---|---|
| Only a term's first beacon goes into the running hash: 1 + `k` ways, which converges | 2.4 × 10^−4 |
| That, and 4 orders a height | Under 10^−4, but 256 shards would put three or more blocks on every order |
| That, and orders in proportion to the usual step | The same, at any pace, and with the same flaw |
| **That, and a sixteenth more margin: 35** | **5 × 10^−5**, at a height every 0.25 s. It costs 6% more runs, and nothing where the margin is under 16 |

The rejecting margin went from 30 to 33 for the same reason: the same tries would have refused a good block about once in two years.

The reviewer then found a further factor of 2.1. A leader can have its second view notarized on the height before its term, and so choose whether its first beacon is in its later seeds.
A term's beacon now enters the running hash only when the next term begins, which leaves one seed for each ticket and view.

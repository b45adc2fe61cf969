# Short terms while a skip list ages

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: stands

## The problem

When a quarter of the machines die, every block walks past them until a skip list names them, and a list counts only once it is 20 terms old. At the target that took about 40 s, in which the lanes carried under nine-tenths of their load.
In the simulator's `large-peak`, the median wait of undisputed blocks rose from 4 s to 13 s and stayed there until the machines came back.

## The limit

I first made lists count at once, which is unsafe, to see what any remedy could gain. Cells are simulated p99s in seconds, disputed / undisputed, on each scenario's own seed.

| | `large-peak` | `large-cartel` |
|---|---|---|
| Lists of 20 terms | 26.2 / 16.9 | 11.5 / 17.8 |
| Lists of no age | 20.5 / 12.7 | 13.5 / 13.3 |
| Terms of one height while a list is awaited, at no cost | 22.2 / 13.9 | 12.8 / 14.5 |

So no list meets the goal of 12 s for undisputed blocks. The slowest hundredth come mostly in the ten seconds around the failure, before anyone is known to be missing.

## Why the age in terms stays

A leader who knew an order when it named a list could skip exactly its honest validators. The age makes sure that an honest leader's beacon lies between the two. These ways to need fewer terms were argued, and not built.

| Option | Why not |
|---|---|
| 10 terms | Liars lead that many in a row about once a day |
| Young lists with few new names | With a known order, each chosen name doubles the liars' chance, and each term of age divides it by three. That allows under two names a term, where 235 are needed |
| Seed orders with a certificate, which holds honest signatures | Its collector picks the signers, and so has more tries than the bound allows |
| A threshold beacon | It needs a distributed key generation at every handover |
| Voters attest that the named answer no ping | A cartel that withholds its readings answers pings |
| Terms of one or two views always | Beside a third that stalls in its own terms, the log would make half as many heights |
| A leader jumps to its term's last view | It saves the nullification, but changes which views a validator may vote in, and gives a leader two beacons to choose from |

## What was built

An honest leader resigns after its first height while the planner wants short terms. Nothing that is hashed changes, and voters check nothing new.
The next leader works out from the same state that the resignation was due, and so does not poll for locks. Only about 32 voters tell it of the last notarization. The simulator charges each such term two hops, and the contest of tickets.

| Worse of two new seeds, with those costs | `large-peak` | Runs a block | `large-cartel` | Runs a block |
|---|---|---|---|---|
| Terms of four heights | 33.5 / 18.0 | 55.5 | 16.8 / 25.5 | 66.3 |
| Short while many *late* validators are not skipped, and a third of the lanes are full | 22.4 / 14.0 | 52.1 | 12.8 / 16.5 | 60.0 |
| The same, whatever the lanes do | 22.4 / 14.0 | 52.1 | 21.3 / 16.8 | 60.7 |
| **Only for the *silent*, and a third full** | 30.4 / 13.7 | 52.1 | 15.6 / 17.4 | 58.7 |
| The same, with two-thirds full | 24.0 / 16.0 | 53.4 | | |

A disputed p99 is one block here, and moves by several seconds from run to run. At 900 single lanes the change is within the noise: `peak-failure` went from 13.5 / 5.6 to 14.5 / 5.3, and `third-down` did not move.

## What went wrong

- **Counting the late.** On 900 real processes those kept changing, so no list caught up, and terms stayed short for 45 s. That is why the second row lost.
- **Small and slow networks.** For twenty minutes the rule ran without a least number of names. Among 13 validators every term had one height. On slow disks a nullification costs a third sync, so heights went from 3.9 to 5.9 s, and four fault seeds missed their minute.
- **The cost is higher than simulated.** On 1,023 real nodes at three sites a short term took 0.75 to 1.0 s, and the list came after 17 s. The simulator has about 0.55 s.

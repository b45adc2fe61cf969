# Crews before seats, and what did not help

Date: 2027-01-10 · Kind: decision · Crate: planner · Status: stands

## The problem

When the fastest machines fail, a quorum needs slow validators whose seats never end. In the simulated `large-peak` a dispute waited 20 s behind those. A margin can pass over a busy validator, and a bare quorum cannot.

## What stands

- The first crews go before all seats, on half of each validator's lanes.
- Among several lanes, a seat that has begun is finished. Its run cannot move, so it would wait for a whole dispute's run while other lanes came free.
- An old dispute's last reports pass overdue seats (`654e75f8`), but not in a storm. By its commit, `silent-objectors`' undisputed p99 was 28 s without that exception. We did not measure it again.

Waits are simulated disputed p99s in seconds, of the median seed. `large-peak` and `world-storm` have four seeds from 100, and the others eight. Every row punished every bad block. `654e75f8` is in all rows.

| Design | `large-peak` | `world-storm` | `peak-failure` | `silent-third` | `storm-40` | `realistic` |
|---|---|---|---|---|---|---|
| Before | 24.4 | 3.9 | 13.2 | 12.1 | 18.7 | 5.9 |
| All: the above, idle lanes join, larger crews, no hastening | 18.0 | 3.9 | 15.2 | 11.5 | 19.0 | 6.0 |
| All but the larger crews | 22.3 | | 13.2 | 11.4 | 19.0 | 6.0 |
| All but the joining | | | 17.4 | 11.8 | 18.6 | 6.3 |
| All, with hastening | | | 14.2 | 11.4 | 18.8 | 5.8 |

Gaps of 2 s in `peak-failure` may be chance, since its worst seeds took 19 to 26 s. The reserved lanes and the finished seats do nothing on single lanes, and we have no figure for either alone on `large-peak`.
What stands took `large-peak` from 0.6.0's 24.8 s to 16.4 s on [five new seeds](the-floor-of-a-dispute.md), together with the release's other changes.

## Three changes that we made and took back

We merged them on that table and the stories, without the simulator's own unit tests. Two of those then failed in CI.

**No hastening of a bad block's class** (`crews-before-seats-no-hastening.patch`). Early reports are votes, so we thought that the class would come before the quorum anyway. In a flood it does not.
With 100 overlong blocks a minute on 90 single lanes, P5 broke on three seeds of eight, on one with hastening, and on none before any of these changes.

**Larger crews** (`crews-before-seats-joining.patch`), by an eighth of the validators that a dispute cannot count on. They gained 4 s in `large-peak`. But beside a third that claims lanes which it lacks, the p99 rose from 13.9 to 19.1 s.
Giving them only to crews on reserved lanes did not help, since a false claim is what makes the planner reserve lanes.

**Idle lanes join every crew** (the same patch). An idle lane costs nothing in the simulator, but real lanes share cores. Among 1,023 real validators, about 970 ran each dispute in place of 850, and the mean run grew from 0.27 to 0.45 s.
The median dispute rose from 5.0 to 5.7 s. That is one run each, with other changes between them, so the cause is likely and not shown.

## Wrong guesses

The slowest disputes of `peak-failure` got their class only at 16 to 22 s, and were overtaken by younger ones meanwhile. So we guessed that the order was at fault (`crews-before-seats-orders.patch`).

| Trial, on eight seeds | `peak-failure` | `storm-40` | Their undisputed p99s |
|---|---|---|---|
| None | 15.2 | 19.0 | 4.3, 4.0 |
| A block that looks bad ranks as a dispute, and all go by age | 13.3 | 18.9 | 10.5, 14.6 |
| The same with hastening | 13.9 | 17.8 | 6.3, 4.7 |
| Every head start ranks so | 13.9 | 18.4 | 11.5, 13.2 |
| Crews do not spare slow lanes, and are not larger | 13.7 | 18.8 | 4.3, 3.9 |

The order only moves the wait. In `storm-40`'s worst seed, bad blocks came at about 60 a minute for half a minute, and the lanes ended about 40.
Nor is much wasted. Of 773 busy lanes, 616 made runs that were reported, 84 ran undisputed blocks, and 61 made spare runs in idle time. Only 12 were booked for a report that never came. The mean run went 2% past its depth.
What is left is that fast machines idle, since each can report only once, while slow ones keep their share of the seats. Moving seats to the fast in a storm is untried.

# Draining a backlog

Date: 2027-01-06 · Kind: decision · Crate: ledger · Status: replaced

## Problem

Protocol 1 refused blocks while the lanes were full, and the client waited: up to 104 s in `overload --validators 200`.
Now a block is logged at once and waits in the ledger, so it has a verdict within 50 s. The risk moves to P7, since a
block that waits too long is rejected. `outage-backlog` is the hard case: 400 blocks at once, on the slowest 600 machines,
where one silent checker takes 4.3 more to outweigh. They must be done within 45 s of the heal.

Commit `4fbd77f` has most rivals below as `K_` variables. Figures are the worst wait after the heal, on 6 to 12 seeds.

## What bounds it

We first blamed the metering. It is the unluckiest slow lane: about 22 checks of 1 s on average, some 32 at worst, and every
dispute besides, since with exactly a quorum up all must report. With no redraws at all the wait was 50 s at any metering.

| Tried | Wait | |
|---|---|---|
| The first rules: 3 seats a lane, busy checkers get 9 s | 48 s | The tail was invalid blocks, whose disputes waited behind younger blocks' seats |
| No spare checkers behind a backlog | 49.9 → 46.8 s | Four spares cannot outweigh even one silence there. Kept |
| Five or nine spares | 44.5 s or worse | No gain |
| No spare backers either | 44.3 → 49.4 s | Blocks then wait for slow backers while other lanes idle |
| Old quick disputes before all seats | 44.1 s | 18 good blocks rejected, and 220 wrong verdicts with heavy blocks and a third objecting |
| **Old quick disputes in turn with seats, unless many while blocks queue** | 41.2 s | With the patience below |
| Long patience only while blocks queue | up to 50 s | When the queue emptied, every seat fell due at once: 1,700 awaited became 9,000, and up to 397 were rejected |
| **Patience of (1 + `w`) × 3 s** | | No switch to flip, and liars cannot raise `w` without leaving the draw |
| Replace the last 6 seats of a block over 26 s old | 48 s | 745 rejected. Impatience always fed itself |
| **Replace the last 2 seats in a block's last 10 s** | 45.0 → 44.1 s | |

A good block of 0.8 s that read over 1 s by noise was put behind other seats, and a saturated lane never returned to it. That
was the worst of 30 seeds (47.4 s), and it is now put back only past 1.5 s.

## Seats or lane time

Metering by seats rejected 349 good blocks on 30 seeds of `spread-100`, whose 30 ms blocks left the lanes idle. The backers'
estimates say what a block costs, so the queue now counts lane time, and none was rejected. On twelve seeds that included the two hardest,
room for 1.2, 1.5 and 1.8 s a lane gave 44.1, 43.7 and 45.3 s, and the last rejected 4 blocks. On 30 more, 1.3 s gave 44.2 s and
1.5 s gave 47.8 s. We took 1.2 s, which is furthest from the cliff: 42.7 s on 60 further seeds.

Counting a part of the work of disputes on good-looking blocks took `objector-third`'s slowest dispute from 32.5 to 12.4 s,
well inside the window. Without an age limit on that, heavy blocks expired in the queue: 177 wrong verdicts on three seeds. So it
holds back only blocks under 20 s old.

## A third that stalls

Liars can hold their seats silent and answer just before the block is accepted, so that they are never absent. Every
block then needs about 90 checkers, 60 of them honest. An independent review built this attack; rejections are of 1,200 good blocks a run.

| | Default traffic | Blocks of 0.6 s | Blocks of 0.8 s |
|---|---|---|---|
| As found | 150 to 190 | not run | 740 |
| Backers drawn threefold and doubling; a block's length is its backers' median | 0, 13, 0 | 266, 294 | 864 to 906 |
| Smaller rounds of checkers instead | not run | 242 to 370 | not run |
| **The planner defers checkers that the margin is unlikely to need** | not run | 0, 5 | 638, 727 |

The last column is not solved. Sixty runs of 0.8 s, 400 times a minute, saturate the slowest honest lanes, whose silence
then calls for more. Counting a late answer as a miss would force liars to answer some seats in time. But censoring leaders
make honest answers late too, and an honest third marked absent is worse than this attack. We did not build it.

## Longer outages

A backlog of more than about 40 s of lane work ended in rejections. [outages.md](outages.md) has the mend.

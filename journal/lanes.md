# Several lanes on a validator

Date: 2027-01-06 · Kind: decision · Crate: planner · Status: stands

One lane a validator stopped a storm at about 45 runaway blocks a minute. Figures are simulated with 900 validators and 2 seeds unless
stated; waits are the worst seed's disputed p99 from submission.

## How the plan learns the count

- **In the hello.** Not built. A hello's bytes are in protocol 1's journals, and it counts only after an absence, so a quick restart with
  another count would go unseen.
- **Not at all.** I expected this to fail, and at 150 a minute it did not: with four lanes that nobody declares, 800 of 800 were punished in
  11.4 s, against 11.5 s. Reports come early, and the forecast is rebuilt each height. It fails near the ceiling: at 190 a minute, 1,967 of
  2,028 in 38.6 s, against all in 17.3 s (4 seeds). The queue could not grow either.
- **An entry of its own.** Kept. A one-lane validator never sends it.

## Lies

Too low a claim is nearly harmless, as above. Too high a one draws bookings that honest lanes then do not get.

| Rule | A third claims 64, all have 1; 40 a minute | The same, and ten honest have 16 | A third has 1 and claims 64, others have 4; 100 a minute |
|---|---|---|---|
| The truth | 214 of 214, 26.2 s | 214, 25.4 s | 534 of 534, 17.4 s |
| Believe all | 198, 39.3 s | | |
| Cap at the claim of the (f+1)-th highest | 214, 27.0 s | 202, 39.3 s | 522, 39.1 s |
| Cap, and one lane after a stall (`a2bc991`) | | 214, 28.2 s | 534, 31.1 s |
| One lane after a stall, no cap (`a2bc991`) | 214, 29.4 s | 214, 27.8 s | 534, 29.7 s |
| Also earn a lane with each report (`29a53f2`) | | 214, 29.1 s | 534, 27.4 s |
| One lane after a stall, and lose the extra bookings (kept) | | 214, 27.4 s | 534, 17.3 s |

The cap was my first answer, and passed my first tests only because the honest were all alike. It also slowed a network in which 270 truly
have four lanes, from 22.7 to 30.1 s. The real harm was that a demoted liar kept a dozen bookings and was counted on for them. What is
left is the time until the first stall: on 90 validators the p99 of a dispute went from 7.8 to 11.7 s. My first test asked for a p99
within a quarter, which this does not meet; the test now bounds the median by a quarter and the longest by that stall.

## The queue

With 30 validators and four lanes, the one-lane queue was the bottleneck: undisputed median 15.8 s, and 3.1 s with room for four. I first
multiplied the room by the count that a quorum claim, which liars can lift to the honest median. A review broke that: half of the honest with
one lane, stallers claiming 64, 0.8 s blocks and a 2-minute outage rejected 314 of 2,000. Seats are uniform, so the fewest lanes set the
pace. The harmonic mean of the lowest quorum rejected none with 301, 430, 530, 585 or 600 honest on four lanes (one seed each). The price is that a
third which claims one lane puts the room back to one lane's.

## Sharing the work

A run cannot move between executors, so dealing blocks out once a height would leave lanes idle. Instead every lane sees the agenda and claims a block
when it begins. Lanes see an agenda at different moments, so a claim ends only when all have dropped the block. The lock took the lane's
code from 11.5% to 17% of the simulator's samples on one lane; skipping it there gave 12%. `storm` on one lane printed the same totals before and after.

## Lanes that slow each other

I modelled SMT as `sibling_slowdown`, with the first two busy lanes on one core, which is the worst placement. No honest validator was slashed either way.

| Slowdown; workload | Each lane with its own probe (`f07c2d7`): begun again, withheld, wait | One shared probe, slices scaled (`e564b56`) |
|---|---|---|
| 1; chain | 0, 0, 6.8 s | 0, 0, 6.9 s |
| 1.4; chain | 134,198, 925, 11.6 s | 0, 0, 8.0 s |
| 2; chain | 156,420, 8,768, 21.1 s | 0, 0, 12.1 s |
| 1; memory | 7,262, 0, 7.3 s | 10,523, 2, 7.4 s |
| 1.7; memory | 112,510, 17,556, 17.1 s | 14,345, 0, 10.8 s |
| 2; memory | 110,170, 21,033, 25.7 s, and P7 broke | 17,619, 3, 15.9 s |

A sibling's start looked like new hardware. The simulator flatters the fix a little, since a slice there keeps the speed at its start.

Real four-vCPU machines showed almost no slowdown (308 ms a block against 307 alone), and a fault that I had not thought of: a shared cache
also *helps*. The maze's probes all walked one path, so a lane's probe read as low as 0.22 of its usual time. With a path for each, the
least was 0.71. On such hosts the shared probe has a cost: 89 of 2,367 runs began again, against 13 of 2,505, probably because noise that looks like an upgrade
restarts every lane.

Not solved: the plan takes a lane for as fast as it is alone. At a slowdown of 1.5 and 150 a minute it punishes 97 a minute, where the cores might do about 130.

## The real runs

The first runs on 30 machines gave one lane a longest wait of 74 s, and four lanes an undisputed p99 of 26 s. The client made blocks on one thread, at a second for
each runaway result, and ran late. With four threads the longest wait on one lane was 51 s, and four lanes had a disputed p99 of 34.2 s, where the simulator
gave 34.8 s on another seed.

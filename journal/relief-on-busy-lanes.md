# Relief on busy lanes, and after a heal

Date: 2027-01-10 · Kind: decision · Crate: planner · Status: stands

## The problem

With [tosses](tosses.md) and [the choice of windows](choosing-windows.md), `world-outage` on 1,023 real validators had p99s of 14.2 s disputed and 16.6 s undisputed, in one run at `4a879f53`. The simulator has under 5.
The network delivered 235 of 250 blocks a second in the outage. For 30 s after the heal it delivered about 240, so the backlog stayed.

These are the 58 traced undisputed blocks that were logged from 10 to 38 s after the cut. The share of lanes is worked out from them, and leaves out disputes.

| A machine's slowness | Runs for a block | Its lanes on seats | The median wait for a lane |
|---|---|---|---|
| Under 0.8 | 9.1 | 39% | 0.06 s |
| 0.8 to 1 | 11.0 | 55% | 0.3 s |
| 1 to 1.25 | 10.9 | 70% | 0.6 s |
| 1.25 to 1.5 | 7.5 | 71% | 1.4 s |
| 1.5 to 1.8 | 6.0 | 73% | 1.8 s |
| Over 1.8 | 5.8 | 71% | 2.0 s |

So the lists did even out the seats. But every machine runs a dispute, and by arithmetic that takes about 30% of the slowest lanes and 10% of the quickest. The slow were full, and the lists left up to 20 places empty.
After the heal the lists went on naming the returned for 20 terms, and so had little room for the slow.

## Options

The simulator behaves much like those machines with `core_share = 0.88` and heights of 500 ms. I ran it so with 340 validators, 84 blocks a second, and a cut from 20 to 50 s. These are seeds that I tuned on, and the trials spared twice as much whether or not the lanes were busy.

| Change | Undisputed p99s of seeds 1 to 4, s | Verdicts a second from 7 to 23 s after the heal, on seeds 2 to 4 |
|---|---|---|
| None | 11.1, 8.2, 9.7, 11.2 | 89, 87, 87 |
| A toss when the lists name many whom no leader would name now | 11.1, 7.9, 10.3, 10.6 | 91, 93, 89 |
| **That, and twice the relief** | 11.1, 8.1, 9.9, 10.1 | 108, 96, 104 |
| No stand-ins for a validator that is still being heard ([the patch](relief-on-busy-lanes.patch)) | 12.6 on seed 1 | |

**No p99 moved beyond the noise.** The backlog drains several times as fast, since only what exceeds 84 a second drains it. Longer lists widen the margin by about two runs, so both changes apply only while over two-thirds of the validators have full lanes.

**The plain simulator's `world-outage` got no better, and its median a little worse.** On the five seeds from 741000, the median p99s went from 4.7 / 4.8 s at `0ddbaa07` to 5.2 / 5.4 at `409a5ca2`, and the worst from 5.1 / 7.5 to 5.7 / 7.0.
A block took 48.0 runs in place of 46.7. The later build also has quicker naming and changes to the door, and I did not separate them.

The last row was aimed at the 5.5 further runs that a real block got after its first seats. The simulator hardly has those, so it could not show a gain.

## What is left on real machines

- **The returned are in step only 15 to 20 s after the heal.** Some blocks then had 60 to 80 runners from the start. Those are probably the returned, whose new planners differ from the others'.
- **Heights grow from 270 to 500 ms in the outage.** A leader's build goes from 30 to 75 ms, and a voter's check from 40 to 70. There are 1,100 open blocks in place of 250, and a certificate needs 91% of the living. In the simulator's profile, applying and planning each took three times as long as choosing the batch, and nothing stood out within them.
- **A few nodes at a time sent 2 to 7 MB a second that were not messages,** and overflowed their uplinks, in the run before this one. I took them for the link's repairs, and did not trace them.

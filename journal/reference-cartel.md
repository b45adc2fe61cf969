# A third that lies about its speed from the start

Date: 2027-01-06 · Kind: decision · Crate: ledger · Status: stands

## The problem

In `cold-start-cartel` the fastest third claims to be three times slower. The reference was then 1.5 times too slow, and 61 good blocks
a run seemed to exceed `back_limit` (16 seeds). The liars were suspected, to no effect. `estimate_shift` read 1.01, since it compares
with the run's first value; `estimate_bias` now compares with the true median machine.

A prototype got 14 rejections by leaving suspects out of the median, and 7 by counting them as the fastest. But it set the reference
anew each second, which shifted estimates 1.21× during upgrades. Setting it from each validator's *first* probe avoids that.

## Five tries

| Rule | Good rejected a run, 16 to 48 seeds | |
|---|---|---|
| Suspects left out | 17 | |
| Suspects counted as the fastest | 9 | Three strikes take too long: only heavy blocks give one |
| One implausible report drops the first probe (`d652bdf`) | 5.2 | Broke other scenarios |
| Only a hasty report that is right about an accepted block (`4903dc7`) | 2.4, then 52 | |
| **And half of the refuted count as the fastest** (`96059c5`) | 5.3 | |

**The third was wrong, and I landed it.** I had tried it on two cartel scenarios only. Lying backers vouch at once, which is implausible mostly
on slow machines, so every storm dropped the slow from the median: estimates shifted 1.27× in `storm` and 1.72× in `runaway-flood`.
Liars could also refute their own true probes at any time in the warm-up. A sweep of all scenarios found it. Now a probe falls only
to the one thing that shows it false: a report that has an accepted block's length right, and came sooner than so slow a machine could
send it. That goes only for claims of slowness, and only in a validator's first 19 blocks. Both scenarios are back under 1.03×.

**The fourth was enough until backers needed a margin.** Without its fastest third the median is 1.31 times too slow, so a block of
0.8 s reads 1.05 s. Three of twenty backers used to vouch for it anyway; a margin of six does not come.

| Share of the refuted that count as the fastest, 16 seeds | The fastest third lies: rejected a run | A random third lies: `estimate_bias` |
|---|---|---|
| None | 52 (24 seeds) | 1.16 |
| **Half** | 5.3 | 1.27 |
| Three-quarters | 4.1 | 1.39 |
| All | 3.8 | 1.54 |

The ledger cannot tell which third it is, and the error for a random one makes overlong blocks look short. At half, a 4 s block still
reads over 3 s.

## Trims are a reference too

A review found that liars who stall a block until a large second round is drawn, and then all answer at once, are most of its reporters.
They set its length, and pushed all honest trims one way: estimates moved 1.35× or 0.70×, pin or not, and blocks of 4 s were accepted. My
attacks had changed only what liars say, never when. Trims and anchors now learn only from blocks that five in six checkers answered. Liars
could still choose which blocks teach, so all trims are also divided by their median at each review. The plain median let a quarter
with wild trims move the honest by 5%, so it leaves out trims beyond 4/3.

## What no rule can do

A cartel that waits out the times it claims is a set of slow machines, and the slowest third claiming to be fast contradicts nothing:
that gave a bias of 1.76. So a genesis can pin the reference. With a pin the same lie gave 1.01, and `cold-start-cartel` rejected nothing.

`lattice genesis` does not measure the pin itself, since the same arguments must give the same network on every machine. Nor does it take
the median of probes in the public key files, which liars would write. It says how to pin, and the operators' guide does so.

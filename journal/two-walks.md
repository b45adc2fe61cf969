# Two walks against a stalling third

Date: 2027-01-06 · Kind: decision · Crate: ledger · Status: replaced

All figures are simulated with `--example stallers`, on 900 validators with every block at 0.8 s, unless they say otherwise.

## The problem

A third that holds its checkers' seats silent, and answers just often enough not to be absent, makes the margin of 30 take 90
seats, 60 of them honest runs. Draws ignore speed, so the slowest lanes saturate, count as silent, and call for more draws. On 44857c2
that rejected 16 of 1,200 good blocks at 0.6 s and 721 at 0.8 s. [rules-review.md](rules-review.md) shows that no order of work
cures it. Leaving latecomers out of draws would, but censors can make the honest late, and then a silent third is half of the pool.

## The design

Draw from everyone, and accept by either of two walks: one over all seats, and one that skips suspects, with the weight for their
number. A wrong suspicion then loses no block, so one late seat can be enough for one. The bound is the sum of the two: at worst
1.8 × 10^−9 for 1.7 × 10^−9.

The old delay of 48 heights applied only to going out. A leader who knew a seed could have let back in just those whom it would not
draw, and so kept the skips while dropping the weight. Suspects are therefore a bit per height, and a draw reads the 48th.

Not built:

- Counting backers' vouches toward the 30. It saves a fifth of the work, but a cartel would vouch only where it has a head start, so
  each attempt that costs it stake would be 32 to 1,000 times likelier to pass.
- Draws weighted by speed. Liars claim to be fast, and the drift falls faster than the load.
- A shorter delay. Eight faulty terms in a row come every few hours.

## What it took beyond that

The two walks alone rejected none in 240 s, but the queue grew throughout. Each row adds to those above it.

| Change | Case | Before | After |
|---|---|---|---|
| The second walk for backers too, with rounds sized by the rate seen | Late stallers, 300 s | 113 of 2,000 | 0 |
| Patience that grows with the weight; suspects' seats not due in the queue | The fastest third, 300 s and 200 s | 284 of 2,000 | 0 of 1,334 |
| No redraw before a seat has outrun its forecast | The fastest third, censoring | 918 of 2,000 | 1 |
| Lateness measured against the forecast too | The same | Up to 16% of the honest skipped, in like runs | 1% |
| Vouches after the third count as approvals; a lane counts for 1.5 s again, not 1.2 s | 200 validators, censoring half | 325 of 560 on one seed in 3 | 0 on 10 seeds |
| A block's length from all its reports; blame only where others are heard | Vouching 100 ms, fastest, censoring | 568 of 1,600 | 0 on 3 seeds |
| Heights of 250 ms while blocks queue behind new suspects | Stalling only while not skipped, censoring | 463 of 2,800 | 0 |
| Suspects' approvals tell against no one | The same, by the fastest | 197, 0 and 10 | 0 on 4 seeds |
| Earlier blame; a flood's margin for 10 s, not 60; few backers while unheard | The fastest, censoring in stretched terms | 13 of 20 seeds reject | 3 of 20 |

On ea9361e, 35 cases (30 to 900 validators, 0.3 to 0.8 s, six choices of seats, four of moments, with censors and with some down;
420 s each, from seed 21) rejected none of 85,120. The longest wait was 45.3 s.

## What failed

- **Giving the queue the stallers' room from the first late seat**, before patience followed forecasts: 1,023 of 2,000 rejected.
  More blocks made the honest late too, and they took the liars' places among the suspects.
- **Giving up on late seats in a block's last 25 s.** It was meant for one rejection in 2,800, and went in with 8a939d0 after only the
  short tests. Behind a queue every block is that old, so each drew over 100 checkers: 1,173 of 2,800 rejected under censors.
- **An unbounded first draw.** With many honest validators doubtful no walk is expected to gain, so one block drew 342 backers,
  and the liars' passes among them rejected it at once. That was in 134314a.
- **Drawing nothing while most validators are unheard.** 570 of 6,000 rejected, against 46 without. The lanes are idle while censors
  lead, so that is the time to give them work.
- **No longer counting seats that are past their forecast as due**: 362 of 6,000 against 123.

## Wrong guesses

- That checkers were the load. Backing under the flood's margin was a third to a half of it, since stallers can raise that flood.
- That one seed a case would do. Runs of censoring terms decide the hard cases, and differ more between seeds than between settings.

## What is left

Stallers who also censor, and stretch each term to its 3.3 s, hold the log for about half of the time, and make the 48 heights take
about 35 s. The rejections that were traced had waited 11 to 29 s in the queue, and most then met over 10 s without honest entries.

| Every block | Rejected of 20,808 | Seeds of 24 |
|---|---|---|
| 0.6 s | 1 | 1 |
| 0.7 s | 2 | 1 |
| 0.8 s | 19 | 3 |

With the usual mix of lengths, 6 seeds rejected none of 7,200, on an earlier commit. Finding 10's two rejections were never
diagnosed. Its script (`--targets after-absence`) rejects none of 8,400 now, which is too few to show that they are gone.

## The collapse, and its cause

On `ca8a97e` the test of censors who stall only while they are not suspected failed: 231 of 1,200 rejected. It had passed by its seed.
Seven of nine seeds rejected blocks, five of them over 100.

We first turned constants, on the guess that too many seats were drawn. Rejected on seeds 1 to 9, of 10,800:

| Change | Rejected |
|---|---|
| None | 871 |
| Trust no length to liars alone; few draws when swamped; both | 501; 893; 193 |
| Room of 1 s or 1.5 s a lane | 974; 789 |
| A lane counts for at most 1.2 s or 2 s | 329; 1,402 |
| No spare seats behind a backlog; later doubling | 642; 697 |

Six combinations of the best gave 65 to 912 on 12 seeds. That is noise: each only changes which seeds collapse.

A trace of who was suspected showed the cause. Once skipped, the stallers answered at once, and each answer cleared a 64th. Honest lanes
behind a backlog can never answer within 3 s, so their lateness only rose. At 90 s, 93% of the liars' seats and 3% of the honest were
skipped. At 134 s it was 7% and 45%, and the stallers were stalling again.

| Change | That case, seeds 1–11 and 101–106 | By the fastest third, 6 seeds | The fastest, on all seats | After an absence |
|---|---|---|---|---|
| None | 871 on nine, and 555 on the six | 1,716 | 10 | 0 |
| An answer within its forecast clears too | 1,529 on the eleven | | | |
| A suspect keeps its place unless another is much later | 0 | 0 | 959 | 47 |
| **A skipped suspect's answer clears a 512th** | 0 | 0 | 2 | 0 |

The second row helps the liars as much as the honest. The third keeps wrong suspects too. Seed 300034 of `silent-objectors`, with the
objectors of `ca8a97e`, also ends well with the last: 818 unforced rejections become none. That is one seed, and we did not trace it.

The price is that a validator who was skipped needs eight times as many prompt answers, up to about 800, to count in the second walk again.

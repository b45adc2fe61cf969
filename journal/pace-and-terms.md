# Heights a second, and the length of a leader's term

Date: 2027-01-05 · Kind: decision · Crate: ordering · Status: stands

## Pace

With the storm rules in, `steady` met its waits but used 19.1 protocol cores against a target of 16. A profile
showed that most of a validator's work is by the height, whatever the height holds: two certificate checks (28%),
two vote signatures (6%), two syncs and the engine.

One constant was changed between builds. `lattice run steady --duration 110s --seed 21`, 900 processes, one run each:

| Pace | Protocol cores | Undisputed p99 | Dispute p99 |
|---|---|---|---|
| 350 ms | 21.7 | 5.2 s | 6.3 s |
| 500 ms (`41996b1`) | 19.1 | 4.8 s | 4.9 s |
| 700 ms | 13.3 | 4.8 s | 6.2 s |

We expected a faster pace to shorten waits. It did not: the host then has no idle time between heights, so each
height takes longer, and most of a wait is execution anyway. We chose 650 ms.

The 4.9 s is not the pace's doing. In the other two runs a checker also took 8.5 s, not 6.5 s, to reach its timeout,
so the lanes themselves were about 1.3 times slower. The likely cause is that the host slowed down after the
reference probe was set, which lengthens every depth in real time. We did not record the ratios to confirm it.

Not built: finalizing only every other calm height, and sending each finalize vote with the next notarize vote.
Each would save a quarter to a half of the pairings, and add a third to a half of a second to every verdict.

### A brisker pace for a lone dispute

With [head starts](head-start.md), a dispute over a runaway block is three heights: one for the reports and two for
the stragglers' second. So the pace matters again, but only then. `K_PACE` at commit `7ba9cef` sets it for the first
4 s of a lone dispute.

| Pace | Simulated p50 / p99, six hours | 900 processes, 140 s, seed 51 | Seed 52 | Protocol cores |
|---|---|---|---|---|
| 650 ms | 1.95 / 3.5 s | 1.9 / 2.5 s | 2.1 / 3.2 s | 11.0, 10.5 |
| **500 ms** | 1.5 / 3.2 s | 1.5 / 2.1 s | 1.9 / 2.8 s | 11.0, 10.7 |
| 340 ms | 1.7 / 3.3 s | not run | not run | |

The 500 ms run of seed 52 also had the finer timing slices. 340 ms is worse than 500, probably because reports need
about 0.45 s to come back and so miss the first height.

## Terms

A censor holds entries back for its whole term, and a dead leader costs a 1.5 s timeout each term. We built three
lengths by changing `TERM_VIEWS` and ran 45 processes for 2 minutes, with 8 invalid blocks a minute, one run each:

| Views | 12 censor: undisputed p99 | dispute p99 | punished | 12 dead: undisputed p99 | Protocol cores, censors |
|---|---|---|---|---|---|
| 2 | 7.0 s | 2.7 s | 15 of 15 | 11.3 s | 0.43 |
| 8 (kept) | 13.1 s | 2.7 s | 14 of 15 | 13.2 s | 0.43 |
| 13 | 19.4 s | 11.7 s | 14 of 15 | 9.1 s | 0.43 |

The length makes no difference to CPU, and short terms are plainly better against censors. With dead leaders these
runs, of 60 blocks each, show only noise. By arithmetic, with a third dead the log stands still for 14% of the time
at 8 views and 40% at 2. `third-down` meets its 30 s by less than a second at 8, and we did not run it at 2 with 900
processes, so 8 stays. That run is the one to make next: if it holds, a shorter term is the better default.

## After the engine went

Terms are now 4 views; [leaders.md](leaders.md) says why. Without the engine a height is cheaper, so we measured the pace again:
`mixed --duration 100s --seed 101`, 900 processes on six idle 8-core machines, commit `4b23f1f` with one constant changed, one run each.

| Pace | Undisputed p50 / p99 | Disputed, from submission, p50 / longest | Protocol cores |
|---|---|---|---|
| 650 ms | 2.4 / 4.2 s | 3.6 / 10.7 s | 8.6 |
| 400 ms | 1.7 / 3.6 s | 3.1 / 9.8 s | 11.8 |

So a height costs a validator 3.7 ms, and all else 3.9 ms a second. A profile at 100 validators put about 40% of protocol time in
BLS, 18% in Ed25519 and 22% in the kernel. The budget of 12 cores allows about 400 ms on idle cores; we took 450 ms, and kept 650 ms
for storms, where signatures bind. The brisk pace for a lone dispute went: a leader now looks at its pool every 25 ms, and proposes
after 150 ms if the batch would open a dispute or bring one enough reports. That saves half a pace twice in each dispute, for two
extra heights. The simulator does not model it, so it errs by about 0.3 s on the slow side.

Ways to make heights cheaper, by arithmetic only:

| Option | Gain | Why not |
|---|---|---|
| Stream uncertified batches every 200 ms, and vote on every fifth | An uncertified height would cost about 1.2 ms. Within 12 cores, a block's three waits shrink by 0.37 s in all, but it then waits 0.4 s on average for a vote | No gain within the budget, and voters would have to tell fetched drafts from certified batches |
| Finalize only heights that hold a verdict | At 6.7 blocks a second nearly all do | |
| Send each finalize vote with the next notarize vote, and check both certificates in one pairing | A quarter of a height's cost, so 340 ms for 450 | Saves 0.16 s in three waits and adds 0.34 s at the end |

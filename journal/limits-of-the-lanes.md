# How near disputes come to what the lanes allow

Date: 2027-01-08 · Kind: decision · Crate: planner · Status: stands

## The problem

Under protocol 5 the slowest disputes missed their goals in most scenarios with faults. It was not known how much of that the planner could mend.

All figures are simulated unless stated. A pair is the p99 wait in seconds of disputed / undisputed blocks, for the median seed.
`cargo run --release -p lattice-testnet --example waits -- SCENARIO --seed 880000 --seeds 16` gives them, and the age at which disputes reach each stage.

## Where the time goes

These are mean ages in seconds, for the slowest 5% of disputes on the final build.

| Scenario | Backed | Class | Opened | Quorum | Final |
|---|---|---|---|---|---|
| `realistic` | 1.0 | 3.8 | 4.1 | 5.3 | 5.6 |
| `peak-failure` | 0.9 | 5.8 | 6.2 | 13.7 | 14.5 |
| `storm-40` | 0.9 | 5.1 | 5.7 | 22.4 | 22.9 |
| `silent-third` | 2.3 | 6.3 | 6.7 | 13.4 | 16.1 |
| `third-down` | 0.8 | 6.3 | 6.7 | 12.5 | 27.6 |
| `large-peak` | 1.3 | 11.8 | 12.2 | 21.1 | 21.8 |

So they wait for the slowest lane that their quorum needs, and in `third-down` for the dead. The log adds about a second: with heights of 60 ms, four seeds of `realistic` took 4.4 / 2.1 in place of 5.3 / 3.1.
Head starts run beside the class, so opening disputes sooner would gain little. I therefore left the ledger's steps alone.

## The limit

As a yardstick I gave each seed's own disputes to an ideal planner. It knows each block's truth at its submission, books the 600 lanes that would finish first, wastes no run, and has the routine work as a smooth load. The log adds 1.3 s.
That is no proof of a bound, and no real planner knows so much. For the two scenarios with a third missing I have only a floor: the slowest machine alone takes 4 s for a run, and up to 11 s behind its seats.

| 16 new seeds, or 5 for `large-*` | Before | Now | Ideal | Goal |
|---|---|---|---|---|
| `realistic` | 6.2 / 2.9 | 5.7 / 3.1 | 4.9 | |
| `peak-failure` | 16.7 / 5.8 | 14.4 / 5.3 | 9.9 | 15 / 6 |
| `cheap-storm` | 7.0 / 3.0 | 6.8 / 3.1 | 3.5 | 10 / 6 |
| `storm-40` | 26.7 / 4.2 | **19.0** / 4.3 | 13.6 | 15 |
| `silent-third` | 14.7 / 5.5 | **14.1** / 6.0 | | 13 |
| `third-down` | 27.7 / 9.4, worst 31.4 | **27.8** / 7.8, worst **32.6** | | 15, worst 31 |
| `large-calm` | | 8.7 / **5.8** | | 10 / 5 |
| `large-storm` | | 10.0 / **6.5** | | 13 / 6 |
| `large-peak` | 23.0 / 16.5, worst 42 | **22.5 / 15.1**, worst 26 | | 22 / 12 |
| `large-cartel`, shards that do not flood | 10.9 / 17.2 | 10.6 / **14.4** | | 30 / 12 |

Bold figures miss their goal. All runs kept P1 to P7. The longest wait in `large-cartel` rose from 32 to 45 s. The simulated log also changed between the two columns of the `large-*` rows.
In `storm-40` all 2,352 bad blocks were punished. In `peak-failure` and `cheap-storm`, 3 of 4,784 were refused before their backers were heard, and 1 went unpunished before.

`large-storm` also kept P5 on one new seed each at twice the rate with blocks of 300 ms (9.1 / 4.9), with 2,000 validators (9.4 / 5.7), and with 2 to 16 lanes while 300 machines halve their speed (46 / 17).

## What each change gained

These are 8 or 16 seeds that I tuned on, and 2 for `large-peak`. Differences under a tenth are noise.

| Change | Gain |
|---|---|
| A default `slash_factor` of 2, not 2.2 | `storm-40` 27.1 → 19.4, `realistic` 6.5 → 6.1, `silent-third` 13.3 → 12.6 |
| A head start from the first plain vouch | The median dispute of `realistic` 4.2 → 3.9, and `peak-failure` 17.0 → 15.1. Nothing in storms |
| A dispute's last 8% of lanes put it first, and fewer lanes hasten a class while others have disputes | `peak-failure` 16.6 → 14.1 together. Each alone gained 0.5 to 1.2 s |
| No crew counts on a lane that is late with that dispute | The worst seed of `peak-failure` 24.7 → 21.2, and nothing for the median |
| Terms of one height while a skip list ages | `large-peak` 29.8 / 17.4 → 22.1 / 14.8, before the simulator charged for a resignation. A minute's backlog on heights of 2 s: 63 → 49 |
| A least pace of 430 ms at 900, for the nodes' CPU | A cost: `realistic` 5.4 / 2.8 → 5.7 / 3.1, and `silent-third` 13.7 / 4.6 → 14.1 / 6.0, for 28% fewer heights |
| A pace of 1.6 rounds, not 2 | `large-calm` 9.2 / 5.7 → 9.0 / 5.6 on one seed. On real machines the pause had been 288 ms of each 530 |

**The factor.** [It was raised](slack-for-the-honest.md) to keep honest machines from being slashed, which bands now do. A tenth less depth takes `storm-40` from over 90% of the lanes' capacity to about 85%.
In 2,000 attacks drawn by the `cartel` example, no honest validator was slashed or benched at either factor. P7 broke in 57 at 2.2 and in 60 at 2, all with misfits or a `jitter` of 0.25 or more. Honest validators got 185 and 211 flags, only in networks with misfits.

**The late lanes** were found in a trace. Validators that had restarted had plans of their own, and left one dispute out. Each report on another dispute cleared their names, so the rest counted on them again, and it stood at 593 to 597 reports for five seconds.

**Short terms** have a budget, since every term is a try at the sampling bound. A reviewer (a model that wrote none of the code) worked out that they could otherwise more than double the daily chance.
On fixed heights the simulator charges nothing for them. With every height 35% longer, one of seven backlogs was late, against four of seven without short terms.

## A gain that broke the minute

With 100 overlong blocks a minute among 90 validators, the third change doubled the punished blocks, and broke P5 in 40 of 48 seeds instead of 5. An existing test caught it.
The likely cause is that the slashed go last in every order, so punishing 30 of them sooner leaves the classes to 60 lanes, which are too few.
Small networks now hasten a class as before, and in such a flood bad blocks neither borrow time nor get head starts. Of 48 new seeds 1 is late, against 4 at the start, and 608 of 7,200 blocks are punished, against 559.
0.4.0 punished over twice that share, since it needed no class. Only a smaller rejecting margin would bring that back.

## What failed

- **Waiting only 12 s for a first slash** ([patch](limits-of-the-lanes/shorter-silence.patch)). It takes `third-down` to 17.7 s, and its worst seed to 22.2, with as many punished there and in `chaos`.
  But a third that is down for 20 s and one that is down for minutes leave the same log for those 20 s. In the first case today's rule slashes the backers, and the patch only benches them. Punishing ranks above speed, so it stays out.
  For the same reason no planner gets the worst seed under 31 s: a dispute takes 3 to 4 s to open, and a crash just then adds 28.
- **Resting slow lanes through the skip list** ([patch](limits-of-the-lanes/resting-slow-lanes.patch)). By a fluid model it takes the slowest machine of `large-peak` from nine busy lanes to six. It gained nothing there, in `large-calm` or in `peak-failure`.
  With mixed lanes, one seed went from 46 / 17 to 38 / 15. That was too little for making honest validators look absent.
- **A head start on a block that holds an objection** moved no p99.
- **Charging a seat for the disputes that wait on its lane** gained nothing in `peak-failure` or `third-down`.
- **Ten settings** of spare reports, head starts, grace and ranking each left `storm-40` between 18.8 and 19.9 s. Saturated, the lanes finish about 46 disputes a minute, where a fluid model allows 47. I did not find what the other 5 s to the ideal are.
- **A wrong guess: that restarted planners cost much.** One planner for all took `peak-failure` only from 16.6 to 15.6.
- **`large-peak`'s undisputed blocks.** Almost none is decided in the five seconds after the crash, and the lanes that are left have no room to catch up. Writing validators off or hedging sooner made it worse: 70 runs a block for 57, and 16 to 21 s.
- **`silent-objectors`** still takes about 240 s. Each of its 299 disputes needs the slowest honest lane, which by arithmetic is about 220 s of work. Giving disputes half of the time or sparing that lane its seats gained at most 10 s.
  I could not explain why an earlier planner took 192 s.

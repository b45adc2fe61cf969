# Hints, leaning and backing among few

Date: 2027-01-07 · Kind: decision · Crate: execution · Status: replaced

This changes L3 to L5 of [lane-company.md](lane-company.md). Figures are simulated, with 900 validators unless stated. *Noisy* is a `jitter` of 0.12.

## The problem

Someone had to sign first, blind. Forgers who copied an outlier could also make any lane feel safe, whatever record of credibility it kept.
Noisy forging slashed an honest validator in 30 of 600 runs, most in a network's first minute.

## What was built

- **Hints** (`a6e96f4`). An unsure lane says its time at no stake, and signs once a margin of the order agrees. Liars cannot choose their positions, so they reach margin `m` in one block of `2^m`.
  Credibility records and the backers' repeats went, which took `noisy-upgrade`'s checks from 5.6 to 0.3%. A noisy block carries about 15 hints, and a quiet one 2.
- **Leaning** (`ad2d89f`). Where the front is split, a lane cannot tell which camp is honest, and a value between them is safe either way.
- **A longer wait** (`393bd2b`) for a lane whose company is far short of its doubt, while a camp could slash it or few have spoken.

Each was switched off in turn on `979241d`: `calibration --first-seed 3400000 --seeds 60 --minutes 1 "first block"`, so 120 runs a row.
*Close* counts honest reports within 1.15× of a bound that were among their block's first 330, and so signed without knowing the bounds. That count was a temporary patch.

| | Honest slashed | Worst headroom | Close | Worst undisputed p99 |
|---|---|---|---|---|
| All three | 0 | 1.10 | 6 | 17 s |
| No hints | 13 | 0.81 | 143 | 59 s |
| No lean | 2 | 0.95 | 42 | 18 s |
| No longer wait | 1 | 0.97 | 11 | 17 s |

The second row is today's lane without hints, not the old lane. The last row's gain is within chance.

## The first lean broke P5

Any doubt made a lane lean. So a silent third that hinted a far time on every block moved every noisy lane by 1.22×. Those who had leaned then looked like a third camp to the rest, who waited.
*Lure* is `cartel --hints lure` with the other options in `docs/calibration.md`, on one seed. *Forge* is `forge ×0.5 from the first block` for a minute.

| Lean | Lure: late of 800 | Forge: runs with a slash |
|---|---|---|
| At any doubt | 182 | 0 of 20 |
| Never | 0 | 1 of 20, and 1 of 50 |
| Only with no company | 0 | 1 of 20 |
| With company under 5, which is also counted for the leaned value | 0 | 1 of 20 |
| Company over 4, 6 or 8 short of the doubt, counted so too | 7, 5, 0 | 0 of 20 each; 0 of 50 for 6 and for 8 |

A bound on company alone was the wrong guess. A slashed lane had a company of 9, but a deviation of 0.28, which calls for 20.
The bound is 6. With the longer wait it gave a slash in 1 of 20 runs of the two hint attacks, against 2 for 8, and 4 for 8 without that wait. Those counts are too small to rank them.
The lean also no longer moves a lane into danger from the other camp, or toward a lone camp, which under censors is often only the liars.

## What is left

On `979241d` and seeds from 4000000, forging slashed an honest validator in 2 of 1,000 runs, and the hint attacks in 13 of 200. Those also made 195 of 160,000 blocks late.
In the eleven slashes that were traced, one run read about half the true time, and mostly the forgers were near it and few honest voices had reached the log. Three of those lanes thought themselves sure.
In earlier traces every such machine had just been upgraded.

- Never signing on time alone did not stop the slashes, and made 60% of blocks late.
- A test or second run for every report would catch a missed change, but liars could then double the work. It was not tried.

With heights of 2 s, a silent third that censors and hints at half the time makes 2 to 19% of noisy 0.55 s blocks late with no lean. With the lean, before the longer wait, it was 0 to 55%.

## Good blocks refused among few

Three honest machines can share a bias of a quarter, which no trim can find, since trims are relative. All then read a block of 0.8 s as just over 1 s. Each supported it, none vouched, and B4 refused it.

| Option | |
|---|---|
| A lane signs `back_limit` if it is within its deviation of it (`016161a`) | It signs less than it measured, and needs a bound on the network's size. Dropped |
| Supporters make up for vouches if over half support | Among four with a liar, one wild reading would still refuse the block |
| **The same if over `f` support** | One of them is honest, so the block is not overlong. A small network now accepts blocks of up to 1.4 s |

The runs are `cartel --unasked --jitter 0.12 --work 800ms --duration 600s --seeds 100`.

| Validators, and the liars' tactic | Blocks | Refused before | After | After, on seeds from 4000000 |
|---|---|---|---|---|
| 4, `--percent 145` | 30,000 | 77 | 0 | 0 |
| 4, `--seats refuse` | 30,000 | 27 | 0 | 0 |
| 4, `--seats grudge` | 30,000 | 26 | 0 | 0 |
| 4, `--seats silent` | 30,000 | 18 | 0 | 1 |
| 7, `--percent 145` | 30,000 | 1 | 0 | 0 |
| 12, `--percent 145` | 20,000 | 6 | 0 | 0 |

Among 4 and among 7, none of 8,800 blocks of 4 s was accepted in any of the three (`--producers 1 --their-work 4s --jitter 0.12 --censor --percent 68 --unasked --seeds 200`).

## Other results on `979241d`

| Scenario | Seeds | Honest slashed; good rejected | Checks, at most | Worst p99: undisputed, disputed |
|---|---|---|---|---|
| `noisy-calm` | 200 | 0; 0 | 0.3% | 3.5 s |
| `realistic` | 200 | 0; 0 | 4.5% | 3.9, 9.6 s |
| `understated` | 200 | 0; 0 | 1.4% | 3.3, 8.4 s |
| `faulty-machines` | 200 | 0; 0 | 4.0% | 3.3, 8.5 s |
| `one-checker`, `two-checkers` | 5,000 each | 0; 0 | 6.9% | 34, 34 s |
| `honest-passes` | 5,000 | 0; 0 | 4.0% | 5.0 s |

One attack run in 3,600 had two good blocks rejected for one liar, who had backed both before either verdict (`forge ×0.4, uneven and noisy`, seed 4000186).

The wasmi drill ran as networks of 7, 7 and 11 machines, each with 202 blocks (`--rounds 2 --good 80 --lies 20`). Liars backed one block in each, and all seven were slashed.
Its default mix is mostly invalid blocks, which run twice: in nine runs on one busy host all was right, and checks took 19 to 27%.

A test of steal time that slows the thread named `lane` no longer tests anything, since the executor runs in a worker. With the worker slowed instead, by 40 ms in every 50, only the liar was slashed in 8 of 8 runs.

| Upgrade, 1,000 seeds on each workload | Worst headroom | Beyond the factor | Checks, at most |
|---|---|---|---|
| `modest-upgrade` | 1.30 | 0 of 217 million | 0.6% |
| `noisy-upgrade` | 1.29 | 0 of 240 million | 0.3% |

The lean and the longer wait have since been replaced: see [signing-against-the-voices.md](signing-against-the-voices.md).

# A forging third got honest validators slashed

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** the `cartel` simulation, which slashed an honest validator in 17 of 200 runs. All figures are simulated, with 900 noisy validators of which 270 are upgraded. The command is in `docs/calibration.md`.
`--percent` is what the liars hint, as a share of the true time. At 50 they copy the very readings that can be slashed, which is the harder case for today's lane.

## Two causes

A slash needs a reading that is twice too low, and a lane that signs it. Each run had about four such readings, and the lane signed them on time alone, with only the lean to save it.
[Company](signing-against-the-voices.md) mends the signing.

A trace showed where the readings came from. Most were from upgraded machines whose probe had not moved at all: it had been unusually fast before, so the lane had learned a bias of 0.2 to 0.35, which now added to its error.
The test block could see the change, but ran only when a lane was alone, and a surprise kept the bias. It now runs regularly, and a change clears the bias.

## Options

Each row is 20 seeds from 5200000 at `--percent 50` (30 where marked), on prototypes. *Wild* counts first readings under half the true time, some of them more than once. *Signed* counts those under 0.54 and under 0.5 that were signed at risk.
Counts this small cannot rank neighbouring rows.

| Option | Wild | Signed | Runs with a slash | Median wait | Late of 16,000 |
|---|---|---|---|---|---|
| The old lane, with its lean | | | 1 | 8.9 s | 0 |
| Company of 10 for all, falling to 1 in 20 s; no lean | 78 | 7, 0 | 0 | 16 s | 0 |
| The same, and a running mean of lessons as a surprise | 80 | 7, 1 | 1 | 17 s | 0 |
| A probe's step of 1.13× clears the bias | 159 | 32, 2 | 3 | 22 s | 8 |
| Near is 1.41× | 122 | 13, 4 | 3 | 31 s | 54 |
| The need holds for 8 s | 99 | 7, 2 | 1 | 20 s | 4 |
| Company of 14 | 112 | 8, 2 | 1 | 18 s | 1 |
| Repeats only after 8 s | 58 | 3, 1 | 1 | 15 s | 1 |
| A lean toward whatever has company | 103 | 44, 4 | 1 | 20 s | 115 |
| Need by doubt, 6 to 14, falling at once; no regular test | 68 | 6, 3 | 3 | 12 s | 0 |
| The same, with a regular test: median of three, in probes | 55 | 13, 3 | 3 | 15 s | 1 |
| That, but a surprise keeps the bias | 72 | 10, 3 | 1 | 15 s | 1 |
| A change must outlast nine runs | 27 | 6, 0 | 0 | 14 s | 1 |
| That, and a lean toward the larger far camp | 73 | 21, 1 | 0 | 31 s | 975 |
| That, without the lean; the need stays within 6 of the doubt | 54 | 5, 0 | 0 | 18 s | 1 |
| **The test in microseconds, the need within 8 and held for 6 s** (30 seeds) | 62 | 4, 0 | 0 | 15 s | 1 of 24,000 |

At `--percent 30` the old lane had a slash in 2 of 20 runs and a median of 22 s. The last row had none in 30, and 19 s.

## What I had wrong

- I took company to be enough. It lets 2 to 4% of wild readings through, since that share of fronts is heavy with liars, and the honest tail joins them.
- I took more alarms to be safer. A false one throws away a good bias, and the next readings are the wild ones.
- Whatever slows the verdicts delays the lessons, and so makes more wild readings. Stricter rules were often no safer.
- A lean that counts voices drags ordinary lanes toward the liars, which brings more disputes and then overload. Liars can also lure it.

## New seeds, on the lane as it landed

| Attack | Old lane | New lane |
|---|---|---|
| The cartel: runs with a slash | 17 of 200 | 0 of 147, headroom 1.06 |
| Its late blocks, of each 80,000 | 42 | 50, and up to 106 s |
| With `--hints lure` | 1 of 100 | 0 of 40, headroom 1.14 |
| `forge ×0.5 from the first block`, the same 15 seeds | 0, headroom 1.10 | **1**, headroom 0.98 |
| Its approvals beyond the factor, and those still at risk | 5 and 0 | 65 and 2 |
| Its good blocks rejected with a lying backer | 77 | 169 |
| 80 more seeds of that, a minute each | Not run | 0, headroom 1.00; 79 and 6 beyond |

So the last attack looks worse than before. I measured the deleted lean only against the cartel, and this is the attack that it was built for.
The slash was on slot 0, at 150 ms of 315, and is not traced. The likely way in is L5: 32 forgers and 16 honest voices count as a split, which an expected-to-fail test shows.
Next to try: ask L5 for about 80 voices unless the rest are absent, and bring back the old lean for the signatures of L5 alone.

## What is left

The promise is still statistical: the worst readings that were signed came within a few percent of a slash. A wider `slash_factor` was not measured on this lane. The wild readings fall about 25-fold from 0.6 to 0.5 of the true time, so 2.5 should gain at least as much.

**Test.** `an_upgrade_that_the_probe_misses_does_not_leave_a_stale_bias`. **Cost.** Tests take about 3% of lane time.

The next step is in [leaning-between-camps.md](leaning-between-camps.md).

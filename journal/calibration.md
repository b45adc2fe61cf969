# Ratios that survive upgrades and a lying third

Date: 2027-01-05 · Kind: decision · Crate: execution · Status: stands

All figures are from the simulator with 900 validators. `docs/calibration.md` defines the columns.

## The problem

On the plain moving average (tag `baseline`), `lattice sim upgrade-wave` slashed honest validators 4,643
times in 118 disputes; the closest honest report was at 0.375 of its bound. The paper model had said 6.7
a dispute, and this is 39. The model has no bench: a slashed validator is no longer drawn, so its average
stops learning and it is slashed again in dispute after dispute.

`lattice sim cartel` on the baseline slashed no one and shifted estimates 1.22×, not the model's 1.5×. The
scenario holds each lie for only two minutes, at ×3 where the model used ×5. Held for 19 minutes against
`plain` below (one seed), ×3 gave 1.27× from a random third and 1.43× from the fastest third, with 22 good blocks rejected.

## Measuring rare errors

A run has about a hundred disputes, and every serious candidate slashes no one in them. So the sweep also
asks each slot what every honest machine would estimate (*farthest*, *exposed*). That survey found the one
bad design below; the count of slashes would have passed it.

## The options

Commit 735a004 has them all, chosen by `LATTICE_RIVAL`, over the same lane and dispute rules:

    LATTICE_RIVAL=two-pass cargo run --release -p lattice-testnet --example calibration -- \
        .toml "co-scale, flip" "steering ×" "probe alone ×3" mid-ex --seeds 2

| Rule (`LATTICE_RIVAL`) | Upgrade wave: slashed, farthest, shift | `cartel.toml` shift | Probe alone ×3: farthest, shift | Victim steered, by lies of ×3 / ×1.3 |
|---|---|---|---|---|
| Moving average of raw times (`plain`) | 4,508, 5.31, 1.21 | 1.28 | 1.60, 1.03 | 1.43 / 1.15 |
| Probe, trim against raw times, fixed reference (`probed-average`) | 0, 2.00, 1.42 | 1.32 | 1.65, 1.03 | 1.42 / 1.14 |
| Probe, trim against the median of time ÷ probe (`raw`) | 0, 1.75, 1.05 | 1.06 | 1.57, 1.05 | 1.13 / 1.11 |
| The same, only from committees that agree (`agreement-gate`) | 0, 1.75, 1.05 | 1.05 | 1.65, 1.03 | 1.07 / 1.10 |
| **The same, median taken again without outliers (`two-pass`)** | 0, 1.65, 1.05 | 1.05 | 1.58, 1.01 | 1.01 / 1.11 |
| Median of trimmed times, trims centred every 10 s (`recentred`) | 0, 1.70, 1.05 | 1.08 | **2.04**, 1.03 | 1.08 / 1.03 |
| Median of trimmed times, pulled to the centre (`anchored,two-pass`) | 0, 1.73, 1.05 | 1.06 | 1.62, 1.08 | 1.01 / 1.02 |
| Trim kept across a hardware change (`two-pass,kept-trim`) | 0, **2.05**, 1.05 | 1.05 | 1.62, 1.01 | 1.01 / 1.11 |
| A further trim for each shard (`two-pass,per-shard`) | 0, 1.69, 1.05 | 1.06 | 1.51, 1.01 | 1.00 / 1.11 |

`plain` differs from the baseline in learning from accepted disputes too. *Farthest* is a maximum over two seeds, so differences under about 0.1 mean little.

**A probe is what stops the slashes.** Every rule with one slashed no one. Without the reference and with
raw times as the yardstick, though, a cartel steers a victim by 1.42× and shifts everyone by 1.32×.

**My wrong guess was `recentred`**, which I built first (de96f42). Trimmed times scatter less, so their
median should be harder to push, and it is: the victim moved 1.03×. But trims learned against each other
drift together, so I subtracted their median every 10 s. A lying third pushes every committee the same
way, and the centring then moves the benched too, who hardly learn and so never get the push back. That
exposed 12 estimates per million. The fix, moving only those who learn, is `anchored`.

**`anchored` against `two-pass` is the real trade-off.** `anchored` resists steering better (1.02× against
1.11×), but lets a third move all learned trims further (1.08× against 1.01×). The first error falls on a
machine with a learned trim, which has room: σ is about 0.09. The second falls on every machine with a
fresh trim, where σ is 0.15 and room is scarce. `two-pass` also keeps less state, so it won.

**The agreement gate** did about as well, but lets liars switch learning off by disagreeing. Dropping the
outliers keeps learning and shifts less.

**Forgetting the trim on new hardware** is not in the starting design. The old trim
corrects the old machine's probe bias, so keeping it adds that bias to the new one's: farthest 2.05
against 1.65. Because the validator applies the rule itself, it holds before the ledger hears of the change.

**A trim for each shard** helps in the steady state (1.51 against 1.58). At an affinity of 0.16 it cut the
exposed from 71 to 24 per million, but the headroom stayed (0.89 against 0.90) and honest validators were
still slashed (1 against 2, in 180 disputes). A validator checks a given shard about once in three minutes,
and after a start or an upgrade it has no shard trims at all, which is when errors are largest. So it would
not allow a smaller `slash_factor`, and it costs 36,000 more numbers in every snapshot. Not kept.

**Not learning while a sixth are absent** made a small difference with 250 absent and a cartel steering:
farthest 1.59 against 1.70, shift 1.05 against 1.08 (three seeds, before the lane probed). It is one
comparison, so it stays.

## The reference at the start

The first `q` hellos can be half liars, or simply the fastest machines, and at 2% a minute a bad start
would last for hours. So newcomers set the reference anew for five minutes. A jump between a backer's
report and a checker's could slash the backer, so each block keeps the reference of its first draw.

## What still gives way

A third that claims ×3 slower machines from its first hello puts the reference at the honest upper
quartile. No one is slashed, but 296 of about 16,000 good blocks were rejected as unbacked. Leaving
suspects out of the median would not help for long: a liar who really waits cannot be told from a slow
machine. Only a reference fixed at genesis would end it, and that gives up following the median.

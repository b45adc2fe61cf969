# Forgers could still get a witness slashed

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

**Found by** the `calibration` simulation of forging at half the true time, which came within 1.04 of a slash in 14 runs. This continues [leaning-between-camps.md](leaning-between-camps.md). All figures are simulated, with 900 noisy validators.

## Measuring a rare slash

The headroom was a poor guide. It counts reports that were signed once R3 could no longer exclude them, and those may be as near to the bound as they like.
So a temporary patch *planted* wild readings: one first run in 256, or in 64, read under half the true time, and the machine's further runs 0.73 of it. A trace counted those that were signed under a half with no proof of safety.
A natural run of this attack has 3.8 wild readings, and one of the cartel 1.8. Nine in ten come with a doubt of 12 or more, so the planted ones, which ignore doubt, are the harder case.

## Cause

Every planted reading that got through was a witness's. Its *near* voices were the forgers and the low tail of the honest, whose biases the forged lengths had dragged down. Together they are half of some fronts, and no count can tell that from an ordinary lane.
Checkers were safe there because they lean. Witnesses could not, lest liars draw all of them away from one who had signed.

## Fix

Witnesses lean too, but never so far that they count against a logged approval which their own reading spares. The planner tells them where those approvals are.
A liar can block a lean with a report of its own, but only at the cost of its stake, since reports from the bench are left out.

| Lane | Runs | Planted, about | Signed at risk | Honest slashed | Disputed p99 |
|---|---|---|---|---|---|
| Witnesses do not lean | 16 | 1,000 | 4 | 3 | 27 s |
| **They lean** | 56, and 16 at the higher rate | 7,800 | 1 | 1 | 23 s |
| They lean unless their spare company is within 1.41× | 56 | 3,600 | 1 | 0 | 22 s |

The first row matches the one slash in 95 natural runs that was seen earlier.

| Rejected by argument | Why |
|---|---|
| Witnesses wait for stricter company, and fall back after some seconds | An outlier gets through in just those fronts where everyone must fall back |
| Hints from all 900 in a dispute | It would be exact, but doubles a dispute's entries and changes the ledger |
| A `slash_factor` of 2.5 | It lets false objections reject good blocks, as the earlier entry works out |

**Tests.** `so_does_a_witness`, and `liars_cannot_draw_most_validators_away_from_one_who_has_signed`, which now has someone who has signed.

**Cost.** A witness in the front hints before it leans. Leaning witnesses spare some backers who forge at about half the true time.

## The cartel

Planted readings got through about once in 1,000 there, as checkers' approvals. Nearly all came from lanes that were sure of themselves, and so needed a margin of only 6, before any honest voice was logged. Natural wild readings hardly ever come from such lanes.
What is left is the order in which liars alone have a margin of 14, which `known_issue_no_order_lets_forgers_be_an_outliers_only_company` shows.

## Disputes taught forged lengths

I took the planted readings to show that a slash would now take thousands of runs. In 882 new seeds of the forging attack two runs had one: 8400525 and 8400529. Planting single readings had missed errors that hundreds of lanes share.

**Cause.** A dispute's length is the median of all its reports, of which liars can be half. The check for two camps looked only at the sample.
In one run the network's first lesson was 0.65 of the true time, so the honest became each other's company near 0.5. In the other, two lessons of 1.25 raised the honest median away from an early approval.

**Fix.** In a large network a dispute teaches only if all its approvals are one camp. Neither seed then has a slash. **Test.** `a_dispute_whose_reports_fall_into_camps_teaches_nothing`.

| Lane | Runs | With a slash | Approvals of accepted blocks beyond the factor, and at risk |
|---|---|---|---|
| Witnesses lean | 882 | 2 | Up to 14 |
| Such disputes teach nothing | 469 | 1 | 0 |

**It is not closed.** Seed 8410062 slashes an approval of 374 ms, on a block of 770 ms in slot 0. That is not traced. These counts cannot show that the rate fell, and a `slash_factor` of 2.5 was not measured on this lane.
All three slashes were within 3% of the bound, so a factor of 2.2 might do if lanes still aimed at 2. It would cost less than 2.5, and is the next thing to measure.

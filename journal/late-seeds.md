# Fault seeds that were late before 0.3.0

Date: 2027-01-07 · Kind: measurement · Crate: faultsim · Status: stands

We swept 2,314 new seeds on `8cb8928`, and about 1,200 on later commits. None forked, lost a verdict or gave a wrong one. Seeds above 900000 come from the final sweeps.

## Mended

| Seeds | Cause | Mend |
|---|---|---|
| 43839 | Leaders make up lost log time, 0.9 s a height. A voter that had been away found it early and waited. Its wait became part of the next step, so it never ended, and each catch-up added to it. In 43839 heights took 4 s for most of a minute | No catch-up at a height that took over 1 s. Recovery takes 33 s. Seed 901198, which we did not trace, passes with it too |
| 43207, 900311 | A silent third looked alive, so a settled rejection waited for a sanction until its block was 55 s old. At heights of 2 to 3 s, logging and finality need more than the 5 s left | That wait ends at 40 s, or 12 s after the quorum. With 45 s, one block still took 58.9 s |
| 7 of 439, on an earlier commit | With exactly a quorum up and a lying backer, the honest are no majority of all. If all were benched, none could open a dispute | Most of the living can (D1) |

## Still failing on `569fc2e`

No check was loosened for these.

| Seed | What it combines |
|---|---|
| 43661 | 1.2 s of delay, exactly a quorum of honest machines, and a lying leader. The log stands still for 34 s |
| 900613 | 1.2 s of delay, exactly a quorum, and three lying backers of an overlong block. Each round of answers takes a height of 5 s |
| 60583 | Heights of about 4 s, a silent third, and three lying backers |
| 43991 | Heights of 4 s, a silent third, and a newcomer who needs 45 s to catch up. Half of the validators give no answers meanwhile |
| 913751 | All verdicts are on time. A newcomer on 1.9 s syncs catches up after 46 s, and does not take part within 60 s of the handover |
| 60464 | Beside a lying leader, log time runs 2.03 s ahead, which is 45 ms more than the check allows. Not traced |

The first four have heights over 2 s beside a fault, which is outside [the envelope](../docs/promises.md#the-envelope).
Two seeds that were seen failing pass now, though nothing was aimed at them. In 41407 a withheld block waited behind a backlog, and then 30 s for its data. In 12479 a false objector had another dispute open.

## Wrong guess

We expected a mend to change only the seeds that it was aimed at. But a change of timing can give any seed a new trace, and the first mend above made seed 214 fail.

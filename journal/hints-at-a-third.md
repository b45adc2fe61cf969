# Hints at a third of the true time make blocks late

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

**Found by** the `cartel` simulation. **Open.** `known_issue_hints_at_a_third_of_the_time_make_no_block_late` shows it.

We had blamed the round that a lean takes, since its hint must be logged first. Switching rules off one at a time showed otherwise. Each row is the same 8 seeds at `--percent 37`, with 900 validators.

| Lane | Late, a run of 800 | Median wait | Approvals over 1.75× off |
|---|---|---|---|
| As it is | 3.0 | 22 s | 1 |
| No lean | 1.6 | 18 s | 5 |
| It leans without hinting first | 12.9 | 24 s | 0 |
| The need does not hold under censors | 4.4 | 23 s | 2 |
| The planner gives a lane that has hinted 6 s more | 3.0 | 25 s | 0 |
| The need falls even where a lean leaves no room | 0.1 | 19 s | 0 |
| It falls unless the camps are 3.2× apart, not 2.9× | 0.8, and 4.2 at `--percent 33` | 19 s | 0 |

**Cause.** With liars at 0.3 to 0.37, an honest lane that reads 0.7 to 0.9 of the time has a camp within reach and no room to lean. So its need does not fall, and the planner seats others in its place, on lanes that are nearly full.

**Why it stays.** That lane sees just what an outlier at 0.45 sees beside an honest camp. The last two rows let such an outlier sign at half the true time, which `where_no_lean_is_safe_from_both_camps_it_waits_and_runs_again` caught.
The last also only moves the liars' best hint. Sparing the honest comes before the minute.

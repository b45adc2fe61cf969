# What protocol 3 was measured on, and what still fails

Date: 2027-01-06 · Kind: measurement · Crate: testnet · Status: stands

`ac3ee6a` has the final ledger, planner, lane and simulator. `28275a1` adds four mends in `node`, which the simulator does not use.

## The simulator, on `ac3ee6a`

The first 4,200 untuned random scenarios, on `f288642`, had four with late verdicts, all of 150 validators with a censoring third and 30% loss. I took that for a rare tail. On new seeds of that one
scenario it was 13 of 24. The cause was a saving made twenty minutes before: on slow heights leaders left out hedges that the plan had asked for, so their honest authors looked overdue and were given up.
After the mend, 3,000 further scenarios all held.

| 30 new seeds of | Good blocks rejected | Longest wait |
|---|---|---|
| `slow-heights`, at heights of 4.5 s | 0 of 28,020 | 27 s |
| `flapping-mute` | 0 of 36,000 | 32 s |
| `boasters` | 0 of 36,000 | 34 s |
| `fast-third-down` | 0 of 3,600 | 10 s |
| `shaded-outage` | 0 of 3,600 | 17 s |
| `hot-shards` | 0 of 25,200 | 13 s |
| `withheld-data` | 0, and no honest validator benched | 38 s |
| `objectors-2000` | 2,432 of 36,000, all forced by P3 | 45 s |

The 46 older scenarios ran on four seeds each, on `626e7df` and now. No honest validator was slashed in either. They differ here:

| Scenario | Before | Now |
|---|---|---|
| `runaway-flood`; `overload`, punished | 53 of 1,600; 460 of 532 | 142; 474 |
| `cold-start-cartel`, good blocks rejected | 22 | 0, since references are now pinned |
| `silent-objectors`, forced rejections | 863 | **985** |
| `small-bad-links`, punished | 24 of 24 | **14**. Six were refused before liars backed them, and four escaped; not traced |
| `small-storm-lanes` | 400 of 400 | **393**. Five were refused, and two escaped |
| `third-down`; `small-third-down` | 58 of 92; 8 of 12 | 49; 5. The dead are no longer waited for |
| `chaos`, `peak-failure` and three others | All | One to four fewer, each refused before it was backed |
| `long-outage`, longest wait | 222 s | 243 s. The audit no longer excuses a backlog, so it reports P5 |

## The fault simulation, on `28275a1`

Of 4,500 new seeds from 800000, 4,471 passed, 24 had not finished when the time was up, and five missed P5. None forked, lost a verdict or gave a wrong one. Half of the seeds lose or copy signing records.

| Seed | What is known |
|---|---|
| 801149, and 702589 of an earlier sweep | One of four is down, disks are slow, and a live seat goes to a newcomer, who is then the last of a quorum. It had not voted 60 s after the handover |
| 800127, 800869, 801285, 802519 | Not traced |
| 701366, 703001, 704277, 705158, 705389 of the earlier sweep | Failed on `1442b49`. Not traced |

## 225 machines, on `b826aeb`

`docs/scale.md` has the method and the p99s. The seeds were 9400 to 9402.

| | Calm | With the cut | 256 shards |
|---|---|---|---|
| Disputed, p50 / p99 | 3.7 / 4.9 s | 7.1 / 15.7 s | 5.5 / 8.5 s |
| Undisputed | 2.2 / 3.7 s | 3.2 / 10.3 s | 3.2 / 5.1 s |
| Bad blocks punished | 10 of 10 | 36 of 37, and a `bad-producer` alarm suggests that the other was refused | 4 of 4 |
| Protocol CPU, median; busiest, ms/s | 25; 40 | 30; 50 | 40; 61 |
| Sent, median; busiest, KiB/s | 35; 103 | 56; 141 | 175; 552 |
| Largest process | 104 MiB | 114 MiB | 61 MiB |

The pinned reference was 1.14 times off the true median in the first run, which raised `reference-adrift`. The two large sites were not cut apart, so the relays' load across a cut was not measured.

## A wrong answer that the last run of CI showed

CI passed on `28275a1` in 542 s. In a second run on the same product code, three tests in `tests/network` failed: `flipped_bits_cost_no_stake`, `hosts_that_are_killed_rejoin_the_run_with_their_data` and
`two_thirds_make_verdicts_and_one_fewer_make_none`. Nine other small networks were running on the host beside CI. In the first two tests, the network's first good blocks waited 20 s or more and were rejected,
as `unavailable` where the reason was printed, and a third of the runs were withheld. The third test missed a wait.

The likely mechanism, from the 20 s and not from a trace: on a crowded host every lane starts out too noisy to sign alone, so none goes first, and L6 makes each pass after 20 s. B6 then takes "I am unsure"
for "I cannot run it". A lane that has the right result should probably never send that pass. It is not mended, and the tests are unchanged.

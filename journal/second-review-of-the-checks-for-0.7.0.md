# A second review of the checks that changed for 0.7.0

Date: 2027-01-10 · Kind: review · Crate: ci · Status: stands

A check that is wrong may be replaced only by one as strict. A tester (a model that wrote none of the code) went on from [the first review](review-of-the-checks-for-0.7.0.md), and compared the checks of `5b62f818`
with those of `49a6ff5d`. It read the changes to `.ci`, both audits, the fault simulation's checks, the scenarios that existed, `lab/`, and nearly all tests that lost a line. It did not read most new tests, the simulator's model of lines, or how test networks run a chain's own executor.
It did not run them, so "restored" means that the source says so.

## Looser

| Check | Change | Restored? |
|---|---|---|
| The sampling bound | Its test spelled out the margins, so the ledger's table above 900 validators could have been deleted unnoticed. The bound of 10^−20 among 100 was gone | Yes. It now takes the real margin, and derives the seeds a day |
| A collector in a crowd | Its replacement no longer required that the dead take no one else's turn | Yes |
| K16, censors on slow heights | Its delay was raised from 1 to 1.4 s so that it still fails, and nothing ran the old workload | Yes, as a passing test |
| A lost journal passes no anchor | One node had also lost `last-final`. That case was dropped with the code that met it | In part. A damaged journal is enough again, and a missing one is not |
| The ledger's censors, 5,000 plays | It did not change, but its honest lanes sign no early report, and real ones now do. That hid [a bug](a-second-hour-against-0.7.0.md) | In part. That bug has its own test, and the plays still have no early reports |
| The Python audit's chains | An orphan is excused from "a good block is accepted", since the replay of heads judges it. But that replay gave a shard up for good after one verdict that was not seen | Yes. The next acceptance shows the head again |

## Changed with the design

These ask less, since the product now does something else on purpose.

| Check | Change | What covers it now |
|---|---|---|
| The fault simulation's guard | A guarded report needed a band that held it. An early one now needs only a stake on its block | Both audits still require one band in each verdict |
| Its check of what a node signs | A vouch in a sheet need not be on disk | Nothing needs to: a second reading is no offence. Reports are checked as before |
| P5 in both audits and the simulation | A linked block has its minute from its parent's verdict | The parent's own minute. Unlinked runs are judged as before |
| A dispute's wait for the dead | The test that pins it went from 24 to 20 s with the rule | The sum of the waits now counts the listening before a hold too |
| The order of a height's blocks | Among 1,023 validators, 170 blocks may put 12 on one validator, where the first version had 10 | That is the price of 34 windows in place of 56 |
| The schedule of CI | Simulations may again run beside checks on the real clock | It makes those harder to pass |

## Lighter workloads

No limit moved in these, but a run is not the same run as under 0.6.0, and figures should not be compared without saying so.

- Below a whole core, a test machine's probes burn no CPU. They had taken a quarter of it with short blocks.
- Delayed datagrams leave from a thread of their own, and no longer wait for the node's loop.
- The simulator charges a vouch 4 µs at its leader and 3 elsewhere, where every entry cost 8. That follows a measurement.
- The scenario `small` has at most a third as liars.
- The check `resizing` has eight cores kept for it, where it had three. That came after it had failed, together with a fix to the planner. So a pass does not show that the fix was enough on three.

## As strict or stricter

The limits on slow stores, the checks of withheld data and `dead-store` are back as the first review asked, but for 2 s more on a burst. The piles run as many terms as before. The flood's tables are still bounded by eight views.
Slow censors get half the time. K14 and K15 run a dozen timings. The planted report outside its band is known by a second message of the same audit. The labs and the command's tests were moved onto shared launchers with the same assertions.
Two of the planner's tests were dropped or changed with their rules, and came back with them. The shunning of relays moved to runs that damage every copy, and the old runs keep their limit on standstills.
The search for a seat in the tests of elections has another seed, since the old one was the height of a node that a new test kills.

# A second review of the checks that changed for 0.7.0

Date: 2027-01-10 · Kind: review · Crate: ci · Status: stands

A check that is wrong may be replaced only by one as strict. A tester (a model that wrote none of the code) went on from [the first review](review-of-the-checks-for-0.7.0.md), and compared the checks of `5b62f818`
with those of `8fa6c1a0`. It read the changes to `.ci`, both audits, the fault simulation's checks, the scenarios that existed, `lab/`, and nearly all tests that lost a line. It did not read most new tests, nor the simulator's model of lines.
It ran none of them, so "restored" means that the source says so.

## Looser

| Check | Change | Restored? |
|---|---|---|
| The sampling bound | Its test spelled out the margins, so the ledger's table above 900 validators could have been deleted unnoticed. The bound of 10^−20 among 100 was gone | Yes. It now takes the real margin, and derives the seeds a day |
| A collector in a crowd | Its replacement no longer required that the dead take no one else's turn | Yes |
| K16, censors on slow heights | Its delay was raised from 1 to 1.4 s so that it still fails, and nothing ran the old workload | Yes, as a passing test |
| A lost journal passes no anchor | One node had also lost `last-final`. That case was dropped with the code that met it | In part. A damaged journal is enough again, and a missing one is not |
| The ledger's censors, 5,000 plays | It did not change, but its honest lanes sign no early report, and real ones now do. That hid [a bug](a-second-hour-against-0.7.0.md) | See the last section |
| The Python audit's chains | An orphan is excused from "a good block is accepted", since the replay of heads judges it. But that replay gives a shard up after one verdict that was not seen | See the last section |

## Changed with the design

These ask less, since the product now does something else on purpose.

| Check | Change | What covers it now |
|---|---|---|
| The fault simulation's guard | A guarded report needed a band that held it. An early one now needs only a stake on its block | Both audits still require one band in each verdict |
| Its check of what a node signs | A vouch in a sheet need not be on disk | Nothing needs to: a second reading is no offence. Reports are checked as before |
| P5 in both audits and the simulation | A linked block has its minute from its parent's verdict | The parent's own minute. Unlinked runs are judged as before |
| The planner's crews | The test that a bad block's class comes first went with that rule. Every idle lane is now asked at once, where under half were | New tests of the reserved lanes |
| The order of a height's blocks | Among 1,023 validators, 170 blocks may put 12 on one validator, where the first version had 10 | That is the price of 34 windows in place of 56 |
| The schedule of CI | Simulations may again run beside checks on the real clock | It makes those harder to pass |

## Lighter workloads

No limit moved in these, but a run is not the same run as under 0.6.0, and figures should not be compared without saying so.

- Below a whole core, a test machine's probes burn no CPU. They had taken a quarter of it with short blocks.
- Delayed datagrams leave from a thread of their own, and no longer wait for the node's loop.
- The simulator charges a vouch 4 µs at its leader and 3 elsewhere, where every entry cost 8. That follows a measurement.
- The scenario `small` has at most a third as liars.

## As strict or stricter

The limits on slow stores, the checks of withheld data and `dead-store` are back as the first review asked, but for 2 s more on a burst. The piles run as many terms as before. The flood's tables are still bounded by eight views.
Slow censors get half the time. K14 and K15 run a dozen timings. The planted report outside its band is known by a second message of the same audit. The labs and the command's tests were moved onto shared launchers with the same assertions.
The search for a seat in the tests of elections has another seed, since the old one was the height of a node that a new test kills.

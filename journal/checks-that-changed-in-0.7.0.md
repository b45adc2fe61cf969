# The checks that changed between 0.6.0 and 0.7.0

Date: 2027-01-10 · Kind: review · Crate: ci · Status: stands

A check that is wrong may be replaced only by one as strict. This entry lists the checks that changed from `779b9b5e` to `62dfcb87`, and who reviewed each.
Every reviewer was a tester (a model that wrote none of the code). The earlier reviews list their single checks, so they have only a few rows here.

| Review | It read |
|---|---|
| [First](review-of-the-checks-for-0.7.0.md) | `779b9b5e` to `0fa05e11` |
| [Second](second-review-of-the-checks-for-0.7.0.md) | `5b62f818` to `49a6ff5d` |
| [Third](third-review-of-the-checks-for-0.7.0.md) | `24f34ae4` to `e039d34b` |
| Fourth, which is this entry | The two gaps between those, all from `e039d34b` on, and the deleted tests of `DataSource` |

The fourth read the diffs of tests, scenarios, `.ci`, `lab` and `checker`. It ran a few of the deleted tests' workloads in `lattice sim`, and no test of the suite.

## The list

**Looser** means that the check asks less than it did, and that this still stands. An expected failure that tries more timings needs more runs to be right before it counts as mended, so it is as strict.

| Check | Change | As strict? | Review |
|---|---|---|---|
| CI's seeds, counts and planted bugs; shared signatures; `log time` and `reach`; the run's meter; both audits on missing data | Moved, or replaced where they were wrong | Yes, after what the review had restored | First |
| Limits of slow stores, deadlines of withheld blocks, `counted` for a block, `lab.upgrade` and others | Twelve were looser | Most were restored. The rest went with `DataSource`, but for 60 s in place of 30 behind missing blocks, which is **looser** | First |
| The tests of `--previous` and of the executors' detectors | Deleted with their features | They were read only by name. No drill has a dispute open at a staged switch, though [the outside check](outside-check-of-0.7.0.md) had disputes around one | First |
| The sampling bound, a collector in a crowd, K16, the audit of chains | Four were looser | Restored | Second |
| A lost journal and its anchor; the ledger's 5,000 plays with censors | One case was dropped, and the plays have no early reports | **Looser** in part | Second |
| Guards, sheets, a linked block's minute, the wait for the dead, windows, and five lighter workloads | Changed with the design | They ask less on purpose, and the review says what covers each | Second |
| The stories of slow data, K65, withheld bytes, the wasmtime scenario, the simulation's last reads | Five were looser | Restored | Third |
| The door, the outbox, the pace, the crews, prepared code, a plot's marks | Changed with their rules | Yes | Third |
| About 50 expected failures | Their names gained an id | Yes | Fourth |
| A follower's backlog, and a link's round trip | Slow set-up was moved out of the timed part | Yes | Fourth |
| The simulation's deadline when every machine is new (`469b77c7`) | It had awaited verdicts that all had served. Now no machine is excused | Yes | Fourth |
| `roster.test.js` (`5222528f`) | It counts the 900 rows of one table, and checks the other table too | Stricter | Fourth |
| `dispute.test.js` (`7bf53909`) | It demanded "0 of 1 backer". It now takes 0 or 1, if the plot agrees | **Looser.** The case of a backer that has only voted need not occur. The agreement is new | Fourth |
| `resizing` (`ef347ad5`) | It has eight cores kept for it, in place of three | Yes. No limit, load or fault changed, and it has ten lanes. But its host is quieter than in 0.6.0, which kept no cores for it | Fourth |
| K48 | Four seeds in place of one | Yes | Third and fourth |
| K12's dispute (`e039d34b`) | Three delays in place of one | Yes. The control must now pass on all three. Nothing holds the 300 ms that are now in time | Third and fourth |
| K14, K15 and K70 (`0ff9afa6`, `dc136a9c`) | K14's timings begin elsewhere, and all three have 36 in place of 12 | Yes. But none of them bounds how late a verdict is | Fourth |
| The planted report outside its band (`0cc6b5c7`) | It is sought from seed 1000 | Yes for the audit, which must still name it. Only 3 of about 190 seeds show it | Fourth |
| Seed 565 | An expected failure from `0ff9afa6`, and required to pass again from `5fa14531` | Restored | Fourth |
| Seed 45000023 | CI's range leaves it out, and it is an expected failure of K12 | **Looser.** Its range came with elections in this round, and it had to pass at first. Its story is now written out as well | Fourth |
| K81 (`8fc4f355`) | Its expected failure went with the bug, for two tests of whole nodes | Stricter | Fourth |
| K82 (`0cc6b5c7`, `5fa14531`, `334a9b03`) | For a while it took missing bytes in place of late verdicts. It now takes only a late verdict or a node without progress, and offers 1.4 times what the lines carry in place of 3 times | Yes. No design could have passed the first workload. A passing test of a shorter surge was drafted, was late, and did not land | Fourth |
| K83 (`0cc6b5c7`, `334a9b03`) | It moved to a timing that showed the bug, and that timing must now pass | Stricter | Fourth |
| A motion's promise for bytes (`de7dcebb`) | One assertion went with a function that was wrong. A test of whole nodes has two changes and a wipe | Stricter | Fourth |
| A block that has waited at many doors (`334a9b03`) | The test was an hour old, and changed with its mechanism. It now bounds the copies | Yes | Fourth |
| A disaster that leaves no final height (`5c19282e`, `96683dab`) | The simulation no longer demands verdicts after it | **Looser** in that one case, where the demand was wrong: the runbook says to start a new network. Safety is checked as before | Fourth |
| Two tests of forks, two of ancestors, `lab.drills` and `lab.witnesses` (`65a4f905`) | Repeated set-up was moved into one function | Yes | Fourth |
| `blocks_of_both_workloads…` (`022ce7e7`) | The test is unchanged, and [the test machine's clock](a-test-machine-that-read-short.md) was mended | Yes | Fourth |
| `forty_shards_that_overload…` (`593b3d03`) | See below | **Looser** at 3 and 2 blocks a second, as the expected failure K115 | Third and fourth |
| A newcomer's first term (`9c9423e4`) | Two tests were an hour old, and went with the change that they tested | Yes. The product is as before them |
| `lints` (`acc412e2`) | mypy checks `examples/` apart from the rest, with the same settings | Yes |
| Five tests of the command that need a pruned journal (`91eeb01a`, `7739b92d`) | They wait 48 heights past a snapshot in place of 16, since [a leader prunes later](a-journal-that-still-had-the-verdict.md) | Yes. Only their set-up changed |
| The simulation's check of an election's keepers (`ee026775`) | A keeper also counts if its disk had the last batch just before the plan wiped it | **Looser** in that one case, where the demand was wrong. An unsynced word still fails |
| The tests of `DataSource` | See below | **Looser** for seven behaviours | Fourth |

## Forty shards on thin lines

The old limits were 80, 80, 170 and 360 s, at 5, 4, 3 and 2 blocks a second. The test's first successor waited 55, 122, 232 and 436 s, and got a bound that was chosen after those figures.
Its waits fitted a line that takes in all 1,120 blocks, although a block was run only 3.0 to 3.4 times among four validators. The simulated line never gave back the time of a fetch that had been cancelled, as the old harness did and a node does.

We guessed that this was the whole cause, and it was half. With the model mended, the first two wait 13 and 53 s, and have their old limits back. The others wait 205 and 390 s, which is [the planner's doing](forty-shards-on-thin-lines.md).
The old test also proved an overload by a wait of 60 s or more. The floor is now what the lines need by arithmetic, which is less at 5 and 4 a second.

## The deleted tests of `DataSource`

| Old tests | The behaviour now | As strict? |
|---|---|---|
| All 13 of errands, 8 of the isolated source, 3 of blocking clients, 9 of the example's source and 2 of the command; a source's own time limit, and releases | It is gone: no chain's code fetches or deletes bytes | Gone with the feature |
| A burst on a distant store; a hundred with a third down; forty shards on slow data; K65; lost requests for minutes; good blocks behind lost ones | `stories/slow_data.rs`, with the same limits | Yes. The simulator models the fetch, where the old tests ran the node's own stock |
| The lanes' tests in `execution/data.rs` | Rewritten for a supply of bytes, with the same assertions where the behaviour stayed | Yes |
| A fetch of 31 to 100 s; a shard whose data hangs costs others at most 2 s | They had no successor. Both held in `lattice sim`, and `593b3d03` has them again | Restored |
| Requests that slow each other | The same bound, on 9 cases in place of 180 | **Looser.** Three of the dropped cases held when we ran them |
| A restart, pause or cut in the middle of a backlog (four tests) | Only the fault simulation's 64 seeds with real bytes | **Looser.** The old ones tried every moment |
| Blocks that lapse behind a backlog | Only blocks that lapse because their bytes are withheld | **Looser** |
| A store that falls silent within a burst | One lane's test that withheld data holds up no other block, which has no limit of time | **Looser** |
| A quick shard beside a burst, a stream beside a quick shard, and a block behind another shard's backlog | The carrier's tests of a shard that withholds or floods. We found none that bounds the wait of an honest shard beside another on a full line | **Looser,** for all three |

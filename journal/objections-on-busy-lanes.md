# False objections got good blocks rejected on busy lanes

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** a run of `objector-flood` on 900 processes, which rejected 6 good blocks with 581 to 600 reports each. A sweep of `objector-third` showed it too, and a tester (a model that wrote none of the code) did on 34 nodes that were short of CPU.

**Cause.** Once undisputed blocks were behind, disputes got a sixth of the lanes' time, "since a dispute ends by itself". For a good block that end is a rejection.
So lanes ran blocks that had 40 s to spare while a window ran out. The sample was not asked either, so a block with only the objector's `timeout` on it counted as long.

The simulator shows the real run's failure with blocks of 0.5 s and heights of 1.2 s. We did not trace that run itself.

**Fix.** A dispute whose block most reports support may borrow up to 15 s from the undisputed blocks. While that loan lasts, a sample is asked about a block that does not look good yet.

Simulated at 900 validators for 100 s. Cells are good blocks rejected, and the longest wait of the worst seed.

| | `objector-flood`, as above, 3 seeds | `objector-third`, 3 seeds | 0.8 s blocks; a third censors, passes and objects |
|---|---|---|---|
| Before | 12; 42 s | 1; 38 s | Four seeds: 661; 65 s, and 5 late |
| Such disputes always go first | 0; 30 s | 0; 29 s | One seed: 97 against 74; 90 s, and 76 late against 4 |
| And the sample always runs | 0; 30 s | | 98; 172 s, and 218 late |
| A loan of 10 s | 0; 40 s | 0; 30 s | Four seeds: 555; 77 s, and 125 late |
| **Of 15 s** | 0; 30 s | 0 on 16 whole runs; 33 s | 468; 94 s, and 38 late |

Ending the loan when over 64 disputes are open, or when an undisputed block is 25 s old, changed nothing in the last column. Its seeds differ more than its rows do.

Lanes that cannot carry even the undisputed blocks never pay the loan back. So with up to eight disputes open, one that looks good also goes first in the last 18 s of its window.

| | 34 validators, all eight times slower: rejected on 12 seeds | 300 validators, 0.8 s blocks, a silent third with three objections open at a time: late of 520, on 3 seeds |
|---|---|---|
| Before | 12 | 0 |
| The loan alone | 12 | 0 |
| A few need no loan at all | 1 | 110 to 186 |
| None in their last 10 s | 4 | 0 |
| **In their last 18 s** | 1 | 0 |

With eight objections open at a time, that attack makes 50 to 210 blocks late in every row. The longest wait was 120 s before the door's new rule and is up to 190 s with it, since such a backlog is overtaken sooner.

**Cost.** In such a flood undisputed blocks wait longer: a p99 of 29 s in place of 20 s in the first column. In the last, where the lanes were already full, more are late. A right verdict comes before a prompt one.

**Tests.** `crates/testnet/tests/objections.rs`.

## What stays

**A third that objects and withholds its reports** still gets about 180 of 299 blocks rejected. Each dispute then needs the slowest honest lane, which takes 2.24 times the median: 299 disputes of 0.37 s are 250 s of its time.
They open within 45 s, so their windows span 80 s. No order of work saves them. With no loan limit the count was 181, against 183.

Closing the door would slow the objections, but lying leaders log blocks anyway, and other blocks would wait for minutes. Only a window that does not run while a dispute waits for lanes would mend it, and that is a rule of the ledger.
The test is `known_issue_nor_does_one_that_objects_and_withholds_its_reports`.

**Overloaded lanes** still lose a few: 3 blocks on 48 seeds of the eightfold slowdown, which we did not trace. A dispute that opens when its block is nearly 55 s old has only seconds, whatever the plan.
The tester's 34 nodes on 7 shared cores rejected 4 good blocks before, at least 1 and 2 in two runs with the loan alone, and none in one run with the last 18 s too. One of its disputes then closed at 54 s, so that may not repeat.

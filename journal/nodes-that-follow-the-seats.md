# Whole nodes that follow a changing set of seats

**The problem.** The protocol and the ledger could [add and vacate seats](adding-and-vacating-seats.md). A node still took the genesis file's count for the range of its peers.

## A vacated operator is a leaver, and an added one a newcomer

Both roles existed, for a seat that changes hands. So a vacant seat reads as "my key is not in my seat", and nothing else in the node has a state for it.
Three things did not carry over.

| What | Why it failed | Now | Without it |
|---|---|---|---|
| A newcomer needs `f + 1` greetings | It took `f` from the genesis file. Among ten, two founders could all be liars | It counts only greetings of the latest era that it has handovers for, by that era's set | A unit test; argued |
| A newcomer must reach an address of its genesis file | Once seats can be vacated, all founders leaving is the usual course | Validators call the approved address, about once a second between them | The fifth seat is never added |
| A newcomer counts as a node that was stopped | A third of a grown set is new at once. Beside a bare quorum, under `f + 1` have then "run all along", so the newcomers hold finality back | A process that has run since its greeting is intact, and is not held | The log stands still for 33.2 s, and a block waits 48 s. With it, under 10 s |

We first had every validator call each awaited address at its first chance. At 600 validators that is 600 bursts of handovers to each of 300 newcomers, so it became a lottery.

## Seed 15000037 was no limit

Of four, one is dead, and one loses its record just as a newcomer takes a third seat. We had called that the documented limit: under `f + 1` have kept running.
But the newcomer had kept running. Its greeting shows that its key had never voted, and no disk can go back under a running process.
Two things hid that. The nonce of a greeting followed from the key and the record's file, so an old greeting could be replayed to a new process. And no one greeted a newcomer again once it had arrived, and this one had restarted.
The nonce is now random for each run, and greetings go on until the handover. The seed recovers in 32 s.
That brought a bug, which a reviewer (a model that wrote none of the code) found: a newcomer that had arrived for one motion was told so for a second one too, and never signed it.

## Drawing it in the fault simulation

| Option | Verdict |
|---|---|
| A style of its own | It would meet only the faults that we thought of |
| Draw every style for a changing set | Each draw assumes one `n`, and old seeds would move |
| Draw a plan of any other range, and then a course of sets that fits it | Chosen. Sets are drawn until each has few enough liars, and a healed and connected quorum |

What the new seeds found:

| Seeds | What happened | Fix |
|---|---|---|
| 40000005, 13 | A third died a few seconds before others were vacated. A quorum of every set was up, but an open block's own set had none left, and it waited for minutes | No gate before the handover can see who dies after it. Leavers that have not reported now drop out of the block's set |
| 40000014 | A shrunk set halted for good. Voters checked the skip list's ids against the count of seats, and so refused every proposal | They check against the set |
| 40000142 | Three of ten were vacated and a fourth replaced, at one handover | The ledger's limit on leavers |
| 40000179 | `genesis --continue` gave up a final height. A node that stops just after a handover has that on its disk, and not the finalization in its journal. The bug was older than resizing | The anchor counts the last handover |
| 40000103, 326 | The checks' own faults: an added seat's machine got no time to fetch the verdicts, and those who waited for a seat did not get the continued genesis file | Both are treated as a replaced operator's already were |
| 40000001, 100 | Once the ledger refused a leaver's plain reports, a scripted lie silenced a seat that a bare quorum needed. That is over a third faulty | Such seats are given no scripted lies |

## Real nodes

`lab/resizing.py` passed through 4, 6, 9, 10, 7 and 5 at its first run, with four to seven disputed blocks open at each handover. The audit broke P5 once, on its own probes:
it went on sending to a shard of the genesis file after that had been retired. The drill now retires only shards that it has added, and the audit is unchanged.

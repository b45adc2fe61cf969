# Whole nodes that follow a changing set of seats

Date: 2027-01-08 · Kind: decision · Crate: node · Status: stands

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
| 40000001, 100 | Once the ledger refused a leaver's plain reports, a scripted lie silenced a seat that a bare quorum needed. That is over a third faulty | Leavers are given no scripted lies where a quorum needs them |

### 2,000 new seeds

Of seeds 40002000 to 40003999, 1,992 passed. None forked or gave a wrong verdict. They made 3,349 handovers that changed the size, though 281 runs ended before their first.
In 158 the faults left no honest seat with the history, and the network rightly waited. The checks do not demand progress where only a leaver holds it.

| Seeds | What happened | Outcome |
|---|---|---|
| 40002047, 3816 | A node crashed. It had the handover that added a shard, its ledger had not, and a client sent that shard's block | Mended |
| 40002732, 3312, 3782 | A node crashed. It learnt that its seat was vacated while it was joining, with more answers than the new set has seats | Mended |
| 40002120 | Late, at 60.1 s: [an era ended in a hold](an-era-that-ends-in-a-hold.md) | A known issue |
| 40002599, 3239 | Late, at 60.1 and 65.4 s, on slow heights. One had 29 s of backlog, and one waited for a rescue beside a silent seat | Open |

The five crashes pass with their mends. We did not run the other 1,995 again.

One seed of the outages in a row, 50000001, accepted an invalid block. Four of its seven validators had lied for it: two scripted backers, and a gang that is usually down by then. There the gang itself now backs that block.

## Real nodes

`lab/resizing.py` passed through 4, 6, 9, 10, 7 and 5 at its first run, with four to seven disputed blocks open at each handover. The audit broke P5 once, on its own probes:
it went on sending to a shard of the genesis file after that had been retired. The drill now retires only shards that it has added, and the audit is unchanged.

# Seats change hands no faster than their newcomers fetch the history

Date: 2027-01-08 · Kind: decision · Crate: cli · Status: stands

**The problem.** A tester (a model that wrote none of the code) gave all four seats of a network away by motions that were approved together.
The ledger spaced them 64 heights apart, about 30 s, while a day of history takes 80 s to fetch. 1,316,319 of 1,728,000 verdicts ended up with the leavers alone.
No node had failed. The old rule, at most `f = n − q` seats at one height, assumed that a newcomer has the history 64 heights later.

**The rule.** A seat is a *novice* from the handover that gives it away until its holder signs a `custody` statement. At most `f` seats are novices, counting motions that have passed.
It replaces the old spacing, so `schedule` no longer counts seats. Leavers serve their history too, but that helps only while their operators keep them running.

## How much slack

| At least this many hold the history | Verdict |
|---|---|
| `f + 1` | The least that survives `f` liars. With four seats, one liar and one lost disk leave no copy. The first operators never state anything, so a wiped one counts as a holder |
| `q` | Chosen. With four seats a copy outlasts a liar and a lost disk. It is the bound that one motion already had, so any motion that fits can pass |
| `n − 1` | Seats would go one at a time. Replacing 300 slashed validators would take 300 fetches in a row |

## Where a seat waits

| Option | Verdict |
|---|---|
| The newcomer fetches before it arrives | It would need links to validators before it has a seat, and a dead validator would stay seated for the whole fetch |
| The motion passes, and waits in the queue without a height | Passed motions keep their order, so a silent novice would block rotations and its own replacement. Without that order, the API's `height` would become optional |
| The motion stays open, and its newcomer's arrival is not taken | Chosen. Nothing queues behind it, it can be withdrawn, it expires, and the arrival is fresh when it counts |

A motion that only replaces novices never waits, so a dead or silent newcomer costs one more motion. It holds up other seats only when there are `f` like it.

## A wrong guess

I took it that a waiting motion could stay open under the old G5, which drops a replaced key's motion and consents. A ledger test failed at once: the first handover took away
consents that the next motion needed. With four seats given away together, it would also have dropped a motion for its author's sake. Before, they had all passed by then.
So a motion that has its quorum now keeps it. G5 is there so that consents cannot be gathered over time from more keys than are ever stolen at once, and a whole quorum at one moment is beyond that.

That made an older hole wider: an approved motion whose newcomer never came could, weeks later, put out the operator who had been given the seat instead.
A motion that gives a seat away now drops the open motions about that seat.

## On real nodes

The tester's script gives four seats away together, with 4,000 verdicts and the newcomers' links held to a packet a second. It expects four handovers within 300 s under that limit,
and now stops there, since the second seat waits. So I lifted the limit after 120 s. By then one seat had changed hands, its newcomer lacked all 4,000 verdicts, and `pending` named it as what the other three waited for.
97 s later all four had changed hands, with no new approval, and each newcomer held every verdict.

## What is left

- `propose --keys` makes a novice too, since a lost key often means a lost disk. It never waits, because a seat without its key does not vote. So a quorum can still make too many novices that way, and then further seats wait.
- An earlier protocol's ledger does not say who came last, so an upgrade begins with no novices, and motions that had passed keep their heights. Making every seat a novice at the upgrade was the alternative.
  It would have let any seat go in the first seconds, as "only replacing a novice".
- A custody statement is not taken back when a disk is lost. The slack is for that.

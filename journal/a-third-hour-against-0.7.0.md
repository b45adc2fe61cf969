# A third hour against 0.7.0: chains, prepared code, and three claims of impossibility

Date: 2027-01-10 · Kind: review · Crate: node · Status: stands

A tester (a model that wrote none of the code) ran a release build of `24f34ae4` on real processes, on four cores. The wasmtime example was a debug build.
The subject was what [the second hour](a-second-hour-against-0.7.0.md) had hardly reached. This entry says what we found, and the fixes have entries of their own.

## The method

We kept that hour's recorder and its list of promises, and added these from the pages on chains, compiled code and upgrades.

| Promise | What must show |
|---|---|
| H1 to H6 | Accepted blocks are one chain from the head. A block that cannot be next is an orphan at once, and one that lapsed can be sent again in any order |
| After an outage | A minute's backlog is done within a minute |
| Statements and heads | Each is covered by its proof, and is the same on validators and followers |
| Code | No slow store, pause, restart or damaged file gets a good block rejected. Bad code is never accepted |
| Versions | Every node shows each validator's within about 10 s, and one that has missed a fork loses no stake |
| `run --blocks` | The audit fails unless good blocks are accepted and bad ones rejected |

## What broke

| # | Promise | What happened | Cause |
|---|---|---|---|
| 1 | P7 | The first read of a 60-byte module stalled on all four nodes, and its block was rejected as `unavailable` after 12 s. So was a new block, 40 s after the store was sound again | Time asleep in `find_code` counted toward `PREPARATION_LIMIT`. That failure is final, and is remembered for ten minutes |
| 2 | After an outage | A linked shard's node, or the quorum, was away for 60 s. The shard then moved at under 3 blocks a second until we ended the run | By reading: retries come in random order, and a node keeps the first 32 early children and not the lowest. The others wait 5 s for their 202, and fill its connections |
| 3 | H5 | A block lapsed, and a rival in a later slot became the head. Children of the first were then logged and lapsed at every height, also 30 s after their client had stopped. They got no verdict, and were told to serve their data | A lapsed parent counted as one that may come back, even behind the head |
| 4 | P5 | Twenty shards had a runtime that compiles in 3.3 s. After a rolling restart on a program with one more byte, the last waited 65 s. At the first start it waited 66 and 67 s | A start deletes what another program has prepared, a lane prepares one code at a time, and shards with equal code share nothing |
| 5 | `run --blocks` | One of nine good blocks named a wrong parent. Eight were rejected, and the audit passed with `good_rejected=0` | An orphan is excused whatever its truth. A file that lacks a parent is blamed on P5 instead |

Find 2 has a tipping point. We first reported it as certain at ten blocks a second, from one run.

| Outage | Blocks a second | With parents | Without |
|---|---|---|---|
| The producer's node | 2 and 5 | Caught up within 15 and 45 s | |
| The same | 10 | Within 45 s in three runs, and never in two | Within 15 s |
| The same | 15 | Never, in one run | |
| The quorum | 10 | Within 60 s | Within 15 s |
| The same | 20 | Never, in two runs | Within 30 s |

"Never" means that the backlog was still growing after two minutes or more. The clients of those runs shared the nodes' cores.

None of the five showed under random faults. The recorder's producers send to any node and build anew after a refusal, so they never pile a long chain on one node. Nothing in it lapses either, since that takes five minutes.
Finds 1, 3 and 4 came from reading the code for a state that outlasts its cause, and finds 2 and 5 from playing a plain user.

## What no design can do

| Id | The claim | Our view |
|---|---|---|
| K3 | An old lane's report and a liar's have the same bytes, and one must be slashed | **It does not hold.** Only sparing the first is a promise, and none of P1 to P7 says that a liar pays. [The entry's](disputes-that-old-lanes-left-open.md) own first option keeps them all: such a report is only a vote until either key is rotated. So K3 is a risk that was chosen, or a bug |
| K4 | P3 forces the rejection | It holds. P7 excepts that case, so no promise breaks |
| K7 | The elected cannot tell dead leavers from ones that went on | It holds while the old set decides. **But the remedy was wrong** |

K7's remedy was to start one leaver. Only the leader that added up the last votes has the certificate, though. In three runs on paths of 0.3 s, another leaver came back and seated no one.
In the two that we let run on, the right one then did, and the elected served after their hold. The passing test restarts the very node that it has watched.
A follower of all four leavers never got the handover, even without a kill. So its clients would see K7 as an outage of the old set.

## What held

Six recorded runs among 4 to 22 validators had 368,000 requests, 14,926 verdicts and 29 handovers. Four had chains with rivals and head motions, five had followers, and two upgraded from 0.6.0 amid disputes.
One of those was the seed that had broken P5 on a starved host, and its longest wait was now 30 s. No check failed, except where our harness started one follower twice.

| Subject | Result |
|---|---|
| A parent without data | 515 descendants waited through a wipe and a new seat, and a disputed child through that handover. They were accepted once the data came |
| A real lapse | Three blocks that were sent again at once, the youngest first, were accepted. A child with a report was lost, and a disputed one was an orphan, as H6 says |
| New code in every block | 310 of 310 were accepted, beside kills, pauses of 14 s and truncated files in `prepared/`. The longest wait was 28 s |
| Bad code | Junk and another shard's code were `refused`, and code that compiles too slowly was `unavailable` |
| A fork that two of seven missed | The versions showed after 3 s, the status named the cause, and only the liars were slashed |
| Heads after 0.6.0 | Motions set heads, also together with a new shard. The follower, `verify` and `explain` of 0.6.0 went on working |
| Forged statements and heads | `verify` refused all twelve |
| Linked shards among 30 processes | The audits of `small-chaos` and `small-changes` passed |
| 2,730 random linked scenarios in the simulator | Five broke a promise, and we count none as a find. See below |

No real network was large enough for windows to matter, so those are tested only in the simulator.

## Our wrong guesses

- We expected a pause of a whole node to count as compiling time, and a fifth code to push out the one that a lane needs. Neither showed.
- In one simulation a good block was rejected beside a lying third. Our own scenario had made 15 honest machines ten times quicker than the reference, where lanes withhold their reports. So over a third were faulty.
- Four simulations were late on fetches with a mean of 9 s. The two that we tried again were late without parents too, and we did not trace them.

# Saying why a block is slow, in real time

Date: 2027-01-06 · Kind: bug · Crate: api · Status: stands

## The problem

In a browser, an undisputed block of 33 s showed "0 reports, and a quorum is 27", though it needs no quorum. A dispute with its quorum showed nothing for 28 s. One that lasted 89 s
across an outage showed "In dispute for 9.64 s", since log time stands still in an outage.

## What a block waits for

The page could have guessed from counts, or asked the planner whom it had booked. The first is what was wrong before. The second differs from node to node and says nothing of what is *needed*.
So the API asks the ledger's own functions a what-if: the shortest prefix that would reach the margin if all its silent members said yes, and for a dispute the very value (`Awaited`) that keeps it open.
The explanation cannot drift from the rule.

## Real time

| Option | Why not |
|---|---|
| The leader's wall clock in each header | Anyone who leads can make it up, and clients would take a signed number for a true one |
| A wall time beside each verdict | A node that catches up sees old verdicts late, and it costs disk for every block |
| **The node keeps the pauses of log time** | Chosen. It writes only when the wall clock less log time moves by 2 s, and the list survives a restart |

A node that is late itself records a pause that never was, and takes it back when heights are prompt again. My first version blamed a pause only on a height whose step was 3 s or more, which is what an outage
leaves. In one of two browser runs the restarted node then showed 12.7 s for a dispute that spanned a 20 s outage, presumably because the first leader afterwards made a shorter step.
It now blames the longest step since it last timed a height, and has no threshold.

# Telling a full queue from a cut

Date: 2027-01-09 · Kind: decision · Crate: link · Status: replaced

The link's searches for detours [kept a shared queue full](one-queue-for-all-lines.md). They must stay quick for real cuts, where one node in 900 may be the only way.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Give each validator its own `tc` root | It ends this halt, and leaves the feedback for any router that many validators share |
| Fewer or shorter soundings | My first guess, since they cause most drops in a calm. In the halt there were under 40 trains in any 3 s |
| A low limit on pings at all times | At 16 a second, a node with one neighbour among 900 needs minutes to find it |
| Pace by packets as well as bytes | A leader needs thousands a second, and the other 899 must stay under a hundred |
| **Hold back only while echoes come late** | A cut gives no echo, so it is searched as before |

## The steps

The model is 150 real links behind one queue of 20,000 datagrams a second that holds 10 s. Cells are the seconds until it is under 1 s long again, after it has stood still for 2, 4 and 8 s. Each step is on top of the last.

| Step | 2 s | 4 s | 8 s | On real processes |
|---|---|---|---|---|
| None | 53 | Over 60 | Over 60 | 900 halt |
| Pings and repeated questions pay, and timely echoes earn more | 30 | Over 30 | Over 30 | 900 recover, with a longest wait of 23 s |
| Stamps, races and second copies pay too, and a timely echo sets the node free | 11 | 21 | Over 30 | |
| A quarter of the allowance, and a ping to a random peer twice a second | 11 | 14 | Over 30 | |
| That ping goes to the last peer that was in time | 28 | 14 | Over 30 | |
| A node that hears three peers and gets no echo holds back for 10 s before it searches all | 14 | 5 | 34 | 100 still halt at 8,000 and 12,000 packets a second |
| Soundings and calls about eras pay, and "late" goes by the last minute's lowest round trip | | | | 100 recover at both. **900 halt again** after the pause, at a load of 400 |
| New questions leave at 80 a second, in turns | 1 | 4 | 27 | 64 recover. [900 still halt](one-queue-for-all-lines.md#the-fix) |

I nearly stopped after the first step, since the run of 900 passed. The model then showed that the leaks which were left could hold the queue at one length.

The lowest round trip mended my worst mistake. I had judged lateness by the usual round trip, which grows with the queue. Real nodes settled at round trips of 1 to 5 s, took those for timely, and searched on.
The model hid that, since its queue jumps and does not creep. The three changes of that step were not measured apart.

In the second halt of 900, the queues held 20 to 70 MB and the nodes still offered 140,000 packets a second. Votes and prods were the largest named part. I took the cause to be the volunteers who collect
votes to end a term: up to 25 begin in a second, and the first question to each peer was free. Pacing those did not end it.

Among 900 links with 60,000 datagrams a second, the three times were 29 s, over 60 and over 60 without the rule, and 4, 6 and 48 s before the last two steps. A full queue takes several times its length to drain, since each ping in it draws an echo.

## Cuts and liars

These are the seconds that the first round takes among 900 links after a cut, before the last two steps.

| Cut | Without the rule | With it |
|---|---|---|
| One bridge | 5.2 | 5.2 |
| One hub | 9.4 | 9.4 |
| One neighbour | 7.4 | 7.4 |
| One way | 6.5 | 6.1 |
| A chain of five groups | 8.2 | 8.2 |
| A one-way ring of three | 12.9 | 11.9 |

Three liars can make any node suspect a queue. So a node that runs out of allowance pings peers of its own choice, and one honest echo frees it.
With a third of 150 sending late echoes before every tick, a leader crossed a bridged cut in 3 to 9 s.

That test first took 24 s with or without the rule. Its nodes had measured few peers but the liars, which I take to have set their median round trip. The test now lets every node lead first. I did not pursue that.

# A queue that all lines share halted the log

Date: 2027-01-09 · Kind: decision · Crate: link · Status: replaced

## How it showed

A reviewer of 0.5.0 ran 900 real processes on one host, with round trips of 100 ms and 6.7 blocks a second. Just after the start, `tc` limited each uplink to 100 Mbit/s with a queue of 20 ms, all
under one `htb` root. Two runs gave 86 and 7 of 334 verdicts. The lines dropped 1.9 million packets, though a node sent only 20 kB a second and the host was half idle.

## Finding it

The runs had 23 cores of a host that also built and tested other work, and each row is one run. A *pause* stops 360 validators for 12 s.

| Code | Shaping | Trigger | Result | Dropped |
|---|---|---|---|---|
| 0.5.0 | One root | None; nodes waited 290 ms a second for a core | Held, longest wait 8.9 s | 98,000 |
| 0.5.0 | One root | None; a busier host | 0.44 heights a second, ended by me at 60 s | 97,000 |
| 0.5.0, counting | One root | The same | No height from 50 s until I ended it at 63 s | 110,000 |
| 0.5.0, counting | One root | None; ahead of other work, as are all below | Held, 4.0 s | 85,000 |
| 0.5.0, counting | One root, from before the start | The start | **No node became ready** | 100,000 a second |
| 0.5.0, counting | One root | Pause | **No height in the 37 s after it** | 130,000 a second |
| 0.5.0, counting | **A root for each validator**, on `ifb` devices | Pause | Held, 15.2 s | Up to 7,000 a second |

So I did not see the full halt without a trigger. The two that I caused match the report: a node sends about 20 kB a second in small packets, cores are idle, and detours appear.

**The root is needed for the halt.** It classifies and sends under one lock, and passed 24,000 to 113,000 small packets a second while it was overloaded. All 900 queues then filled, with 220 MB, which is 20 s of its time.
But the log needs only about 15,000 a second. What kept the root overloaded was the nodes' answer to it, and a site's router or a host of containers would draw the same.

| Thousands a second, all nodes together | In the pause | 6 to 10 s after it | 30 to 34 s after it |
|---|---|---|---|
| All sends | 62 | 321 | 267 |
| Pings and calls of the link | 13 | 188 | 93 |
| Echoes | 4 | 12 | 63 |
| Prods for votes that end the term | 18 | 57 | 40 |

## The cause

1. A burst delays echoes by more than a check waits. Here it was the paused nodes' answers to all that had queued for them. The first 15 s of a network are as delicate, since marks add 45,000 packets a second.
2. Each check is repeated, fails, and starts a search for a detour. After 20 failures in a row a node checks all its peers, at 400 pings a second.
3. That lengthens the queue, so every other check fails too. Half of the nodes soon took 300 peers for silent, and a tenth took all.

The first drops were of a few dozen nodes that lost up to 11,000 packets a second each. By their rates those were the collectors, who prod everyone. After half a minute 893 of the 900 lines dropped.

Pacing never bound, since it counts bytes and no node came near its rate. No new leader could help: the root serves the lines in turn, so a leader gets a 900th of it, and a certificate takes seconds to leave.

## The fix

A cut gives no echo, and a queue gives a late one. A node that has had late echoes from three peers in a row, and no timely one for 0.8 s, pays for what can wait from an allowance of 1,800 datagrams a
second for the whole network. That covers checks, searches, second copies, soundings, calls about eras, and copies of a question that may still be queued. New questions leave at 80 a second. A check that cannot be paid for ends with
no result. Proposals, votes, certificates and a leader's prods for its own view are never held back. [The steps to this rule](holding-back-in-a-crowd.md) have their own entry.

**It does not end the halt among 900 after the pause.** These runs had one root and 32 cores, beside other work.

| Code | Trigger | Result |
|---|---|---|
| Before new questions were paced | None; seeds 7177 and 8101 to 8104 | All held, with longest waits of 10.1, 18.6, 7.0, 6.2 and 4.6 s |
| The first version | Pause, twice, on 23 cores | Held, 23 and 18 s |
| Before new questions were paced | Pause | **Not done 72 s after it** |
| As it is now | Pause | **The same** |

The first row proves little, since 0.5.0 also held on this host without a trigger. I do not know whether the first version was better or luckier.

In what is left, the queues hold 20 to 80 MB where they held 220, and 20 to 100 lines drop where all did. The root stays full, and a leader still gets too small a share.
My guess is that serving lines in turn keeps the echoes of light senders timely, so that most nodes never hold back, and a volunteer prods at full speed until its own queue is long.
Things to try: fewer volunteers while a term is already being collected, and no copy of the certificate with each of a new leader's polls for locks.

## The tests

- `a_queue_that_all_share_drains_after_a_hiccup_of_any_length` stops a shared queue for 0.5 to 8 s among 150 links in virtual time. `.ci/checks/links-900` does so among 900. Both fail if the allowance refuses nothing.
- `.ci/checks/shaped-lines` pauses 25 of 64 real nodes under `tc`. It states the root's limit in packets, so it does not rest on the host's speed.

| Validators, packets a second for all | 0.5.0: longest wait | With the fix, before new questions were paced |
|---|---|---|
| 24, 3,500 | 10 s | 9 s |
| 40, 6,000 | 49 s | 13 s |
| **64, 10,000** | **Over 70 s, 3 of 3** | 15, 16 and 23 s, at a load of 250 on 32 cores |
| 100, 16,000 | Halted, 2 of 2 | 13 s |
| 100, 12,000 | Halted, 2 of 2 | 21 s |
| 100, 8,000 | Halted, 2 of 2 | 35 s |

## Cost, and what is left

- The halt above. No test shows it yet: it takes 900 real processes, and the model has one queue and no turns.
- If all paths become over twice as long plus 0.4 s, a large network takes that for a queue for a minute, and finds detours slowly meanwhile. This is by reading.
- A start of all 900 behind the one root took over 90 s with the first version of the fix. Its questions alone are millions of packets. I did not run that again.
- The usual 100,000 drops come mostly from soundings' trains, which are meant to overflow. Behind the root they also mislead: a few nodes measured 5 or 240 Mbit/s, and after a pause a tenth measured under 30.
  The scenario's delay lets overdue datagrams go at once, which adds to that. It halted nothing, and I left it.

## It needs no pause on a busy host

On `7ddb8595` we ran the reviewer's command beside two small test networks and a build, on 32 cores. The reviewer had asked for an idle host, so these are no test of that case. But all three halted.

| Seed | Verdicts of 334 | Packets dropped | Host busy |
|---|---|---|---|
| 7177 | 10 | 1,439,144 | 56% |
| 9201 | 94 | 325,555 | 63% |
| 9202 | 45 | 614,763 | Not noted |

In each, a block had waited about 100 s when the run was ended. Syncs took 1 to 3 ms, and two of the runs relayed over ten datagrams a second from each sampled node, as in the first report.
So holding back in a crowd has not closed this bug. On an idle host, seed 7177 held on `ff871985`, with a longest wait of 34.4 s.

## Its end

[One budget](a-budget-for-upkeep.md) later replaced holding back, and 900 validators now recover from the pause.

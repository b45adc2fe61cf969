# Protocol 3 under faults, on real machines

Date: 2027-01-06 · Kind: measurement · Crate: checker · Status: stands

The last check of `lattice node` ([real-node-faults.md](real-node-faults.md)) broke P5 and P7 on slow disks, with blocks that took
microseconds. This one has real lengths, overlong blocks, lying backers and a hot shard. Its author wrote none of the node, and took the
promises from the docs. [The last pass](#last-pass-569fc2e) kept every promise but one: on a slow log, at twice the usual load, some blocks of [the hot shard](#a-hot-shards-backlog) were late.

## What is promised, and what checks it

| Promise | Checks of `python -m checker` |
|---|---|
| P1: no slash within the factor of two-thirds | `within-factor` |
| P2: a verdict has a quorum's signatures, is the same everywhere, and stays | `certificate`, `merkle-path`, `same-verdict`, `same-height`, `never-lost` |
| P3: the rule, its alarms, and a reason for each rejection | `rule`, `acceptance`, `approvals`, `window`, `reason` |
| P4: one report each, and the first wins | `counted-once`, `admission`, `report-signature` |
| P5: 60 s from the first submission, 503s included; nothing without a quorum | `deadline`, `needs-quorum` |
| After an outage, a minute's backlog is done within 60 s | `deadline`, which leaves out only the outage |
| P6: no honest slash, and stake is lost only through verdicts | `honest-spared`, `stakes` |
| P7: no bad block accepted; one rejection of a good block for each liar | `right-answer` |
| Receipts are true, resending is safe, and a 4xx changes nothing | `one-version`, `counted-is-kept`, `others-are-not`, `one-block`, `forgery` |
| A 503 has `Retry-After` | `answers` |
| Resumed event streams skip nothing and repeat nothing | `events` |
| Proofs verify from the first genesis, through handovers; a replaced key counts no more | `genesis`, `handover`, `stake-proof`, `replaced-key`; also `lattice verify` on every verdict |
| After a lost or restored disk a node answers 503, never 404, and catches up | `never-lost`, `rejoined`, `recovered` |

No check ties the alarm `overloaded` to the door's 503s. I read the alarms: each network that answered `busy` had raised it.

## What was wrong with the checker

| Flaw | Mend |
|---|---|
| A node that did not answer counted as down, so a crash or hang excused itself | Only declared faults excuse: `--outage` and `--down` |
| A quorum's verdicts hid a node that never came back | The check `recovered` |
| Its lying backers were fixed. Three of 20 head a block's order once in 1,140 blocks | It reads whom the backing awaits, and vouches in their names |
| It copied an "honest" finding into other validators' names, and under protocol 3 a false vouch can count as a checker's report | It copies a vouch only from witnesses, and only if no one found anything else |

## The schedules

Five networks ran side by side, each of 20 validators (quorum 14) on ten three-core AMD EPYC virtual machines, with an MTU of 1,280. Keys came from
`keygen`, and the rules were the defaults, with four shards. Each had a checker on an eleventh machine that no fault touched:

```sh
python -m checker load genesis.json keys/ urls.txt record.jsonl --duration 450 --period 1 --work 0.5 \
  --hot-shards 1 --liars 3 5 8 11 --back-every 7
```

That is about twice the usual load on a lane. The starved network left out `--period`, for the usual load. One block in ten is invalid or takes
over 5 s. The checker adds a tiny block every 3 s, and the objectors' blocks. Machines are numbered 0 to 9, and times are seconds.

| Network | Schedule |
|---|---|
| Disks and links | 25–145: every disk does 10 operations a second. 147–270: 1.2 s of delay each way. 270–380: *thin lines* of 1 Mbit/s, with 500 to 700 ms round trips, 3% loss, 10% reordered and 5% duplicated |
| Partitions | 66–142: another three machines are cut off every 4 s. 170–231: changing halves, 5 s apart and 3 s joined. 245–265: one-way cuts. 265–290: two sides that one machine joins. 305–365: halves |
| Bare quorum | 20–385: machines 7 to 9 are down. 30–385: 30% loss each way. 40: a live seat is proposed for a newcomer, which is restarted 10 s after it has the seat. 90: a key rotation |
| Starved | 20–100: 12 busy loops on three machines. 100–210: 9 on all. 210–320: 0 to 15 on each, changing every 2 to 10 s. 320–385: on three machines, both nodes and 20 loops share one core |
| Power and data | 15–35: three lose power. 55–60: all do. 85: three restart, for a backup. 100–140: three are paused. 150–165: five are. 180: three lose their data folders. 210: three are restored, records included. 240: two lose all but the key. 280: nine lose their folders, and the tenth is down from 282 to 295. 335 and 343: all lose power for 5 s |

Declared to the checker were the bare quorum's six dead validators, the 60 s split, and the last network's five times without a quorum. The flapping
was not declared, so it excused no delay. Waits below are raw: from the first submission, with any outage included.

## First pass, `998045a`

| Network | Blocks | Longest wait | Result |
|---|---|---|---|
| Disks and links | 601 | 24 s on slow disks; **235 s** after | **`deadline` broke for 133 blocks, and `others-are-not` for one report** |
| Partitions | 596 | 21 s flapping; 71 s across the 60 s split | **`honest-spared` broke**, by the checker's fault |
| Bare quorum | 648 | 38 s | Held, with the rotation only |
| Starved | 396 | 33 s | **`honest-spared` broke**, by the checker's fault |
| Power and data | 637 | 23 s until 278 | **`deadline` and `recovered` broke**, by the schedule's fault |

No bad block was accepted. Two good ones were rejected, each for a false objector of its own, whom a bare quorum cannot slash.

Three faults were the node's:

- **On thin lines the log stood still for 110 s, with every validator up.** Views went on, and nodes sent only 4 to 8 kB a second. I guessed that
  the sudden fall in delay had upset log time. On one machine behind a relay it stalled without that fall too, and the line's queue decided it: 4 to 6
  heights a minute with 50 ms, and 45 with 5 s. Each burst of fragments lost its tail. With paced bursts (`13a25d4`) the relay's run makes 30.
- **An overtaken block starved at the door.** Four of the hot shard's blocks got 503 for over 100 s, while its later slots were logged within 15 s each. `bb495db` mends it.
- **An objection that was told 422 counted 3 s later**, and its author was slashed. Since `bb495db` such a report is told `pending`.

The rest were mine:

- The six honest slashes were of false vouches that the checker had copied, the last flaw in the table above.
- The tenth machine went down 2 s *before* the other nine were wiped, so every copy of three verdicts was destroyed. Nodes answered 503 and named the wait,
  as promised. It now goes down 2 s after them. My restores had also not synced the key files, and the next power cut emptied them.
- One `lattice approve` gave up when its first request was lost, so the seat never changed hands. The schedule now repeats the command.

## Second pass, `df11a19`

The three networks that had failed or been cut short ran again, with the mends. Every check held.

| Network | Blocks | Longest wait |
|---|---|---|
| Disks and links | 661 | 28 s on slow disks; 59 s in the delay; 54 s on thin lines |
| Bare quorum | 616 | 46 s. The seat and the key changed in one handover, at 139 s |
| Power and data | 679 | 28 s |

## Third pass, `28275a1`

All five networks ran once, with the same schedules. **Every check held**, and each had cases on at least one network.

| Network | Blocks | Median wait in the faults | Longest wait |
|---|---|---|---|
| Disks and links | 650 | 8 s on slow disks (heights of 1.4 s, syncs up to 1.8 s); 22 s in the delay (heights of 5.0 s); 15 s on thin lines | 24; 37; 36 s |
| Partitions | 601 | 7 s and 5 s in the two kinds of flapping | 28 s; 66 s across the 60 s split |
| Bare quorum | 602 | 4.5 s. The seat and the key changed at 130 s | 38 s |
| Starved | 420 | 2 to 5 s | 20 s |
| Power and data | 592 | 1 to 12 s | 27 s |

- All 195 bad blocks were rejected, and no honest validator was slashed. `lattice verify` proved all 2,865 verdicts.
- Three good blocks were rejected, all with a bare quorum, each for a false objector of its own.
- Backers lied for 26 bad blocks, and were slashed for 20. The other six lacked the `q + k` reports that slashing `k` liars takes: five with a
  bare quorum, and one with starved CPUs.
- The load burns more than a third of the validators, so the bench fills and lets those with stake go. One objector therefore opened four disputes, and lost stake in each.

## Fourth pass, `65603ba`

After 31 more commits, to hints, floods, handovers and the archive among others, another tester who wrote none of the node ran the five schedules again.
The machines and the load were as before. The reference was pinned at 715 µs, about the machines' median probe; theirs ran from 583 to 894 µs.
Only the 60 s split, the six dead validators and the times when half or all were off or paused were declared.

| Network | Blocks | Longest wait | Result |
|---|---|---|---|
| Disks and links | 608 | 23 s on slow disks; **113 s** as the delay gave way to thin lines | **`deadline` broke for 12 blocks** |
| Partitions | 622 | 21 s flapping; 66 s across the 60 s split | Held |
| Bare quorum | 625 | 32 s. The seat changed at 124 s, and the key at 178 s | Held |
| Starved | 392 | 11 s | Held |
| Power and data | 650 | 19 s | Held |

Five harder schedules followed, for what the first five leave out. Every check held.

| Network | Schedule | Blocks | Longest wait |
|---|---|---|---|
| Slow bare quorum | The usual load. 20–385: machines 7 to 9 are down. 30–210: 1.2 s of delay each way. 240–380: disks do 10 operations a second | 486 | 40 s |
| Shared disks | 25–270: 10 operations a second, shared with three loops that write and sync, for heights of 2.4 s. 300–382: thin lines | 617 | 30 s |
| Bare quorum | As before | 644 | 31 s |
| Starved and busy | As before, at twice the usual load | 648 | 10 s |
| Power on slow disks | 10–380: 60 operations a second. 15–35: three lose power. 55, 120, 325 and 343: all do, for 5 s or more. 160: three lose their folders, and 5 s later their power. 211: three are restored, and 9 s later lose power. 260: two lose all but the key | 596 | 36 s |

### A hot shard's backlog

The 12 late blocks were all the hot shard's, sent from 257 to 283 s, and all got the right verdict. That shard sent 0.67 blocks a second. With heights of 5 s a block holds
its place for about 12 s, so eight places carry no more than that, and the shard fell 30 s behind.

Once its oldest block was over 15 slots behind, new blocks overtook it (W10). They filled the places and waited 15 to 30 s, while the backlog went in one block at a time, 6 to 10 s apart.
So the earlier mend holds, in that no block starves, but a shard that stays full makes a few blocks very late and spares the rest.

The simulator shows it with nobody faulty: 20 validators, four shards, `hot_shards = 1`, `work = "400ms"`, and four seeds a row.

| Heights | `hot_slot` | Longest wait |
|---|---|---|
| 4.5 s | 1.5 s | **215 to 227 s** |
| 4.5 s | 1.7, 2 or 2.5 s | 24 s |
| 2 s | 1.5 to 2.5 s | 10 s |

Overtaking by the shard's own pace, in place of 15 slots, mended two of 15 runs near that capacity and broke two. It was not kept, and the limit stands.
The real run was outside the envelope, in its heights and in its load. The checker knows no envelope, and was not taught one.

## Fifth pass, `979241d`

New machines and keys, and a reference of 725 µs. The first five rows are the five schedules, and the other four ran after them.

| Network | Blocks | Longest wait | Result |
|---|---|---|---|
| Disks and links | 618 | **135 s** | **`deadline` broke for 12 blocks** of the hot shard |
| Partitions | 624 | 21 s flapping; 70 s across the 60 s split | Held |
| Bare quorum | 626 | 32 s | Held |
| Starved | 486 | 5 s | Held |
| Power and data | 660 | 24 s | Held |
| Disks and links, again | 658 | **60.5 s** | **`deadline` broke for one block** of the hot shard, overtaken on thin lines |
| Slow bare quorum | 494 | 34 s | Held |
| Shared disks | 645 | 29 s | Held |
| Power on slow disks | 640 | 27 s | Held |

## Last pass, `569fc2e`

The five schedules ran once on the last product commit, with new machines and keys. The probes ran from 640 to 852 µs.

| Network | Blocks | Median wait in the faults | Longest wait | Result |
|---|---|---|---|---|
| Disks and links | 666 | 8 s on slow disks; 22 s in the delay; 11 s on thin lines | 21; **102; 67 s** | **`deadline` broke for 14 blocks** of the hot shard |
| Partitions | 634 | 6 s in both kinds of flapping | 22 s; 74 s across the 60 s split | Held |
| Bare quorum | 664 | 4.7 s. The seat changed at 108 s, and the key at 164 s | 39 s | Held |
| Starved | 476 | 1 to 2 s | 11 s | Held |
| Power and data | 631 | 1 to 6 s | 23 s | Held |

- Every other check held, and each had cases on at least one network. No node exited by itself. `lattice verify` proved all 3,071 verdicts.
- All 195 bad blocks were rejected, and no honest validator was slashed. Two good blocks were rejected, both with a bare quorum, each for a false objector of its own.
- Backers' lies opened 27 disputes, and they were slashed in 22. The other five were with a bare quorum.
- **The hot shard's backlog made blocks late in all four runs of its schedule since the third pass.** The second and third passes had peaked at 59 and 37 s.
  The shard is right at its capacity there, so that may have been luck, but the older commits were not run again to rule out a regression.
- B4 now lets supporters stand in for vouchers, and `admission` and `approvals` were relaxed to match. The checker from before that change gives the same results on this pass and the fifth.

## The simulators' checks

I also read what had changed in the fault simulation and the run's audit. Three excuses went beyond the promises, and are gone.

| Excuse | Removed in |
|---|---|
| A node that hung or starved by itself counted as down | `5ca217c` |
| A swapped seat restarted every open block's minute | `5a9fe72` |
| Any node might lack old verdicts, and a later finalization could excuse a signer's disk | `5a9fe72` |

Three weak spots remain. No block is timed before the healing. Outside the envelope a wait has no bound, so long as each minute brings some verdict.
And under 12 validators the machines' biases were made smaller, after good blocks were rejected that all of them overrated.

Some of the lane's tests were loosened too. Withheld executions may now be 1% and not 0.1%, since the count takes in blocks that were decided while a lane
waited; nothing bounds the old count separately. A vouch across a change of hardware may be 12.5% off and not 0.1%, which is the price of running a block once.

## What this does not show

Each row is one run, with 20 validators on machines of like speed. The liars only sign false reports: none cheats in the ordering.
Slow disks gave heights of 1.4 s, or 2.4 s if shared, where the last check's six nodes to a disk gave 4 s; only the delay made heights that slow here.
The busy loops hardly slowed the log, whose heights stayed under 0.3 s in the last three passes. The checker also signs lies for validators that are down, so a bare quorum's disputes can have over 14 reports.
A line with a queue of 25 ms is [known to stall](../docs/promises.md), and was not among the schedules.

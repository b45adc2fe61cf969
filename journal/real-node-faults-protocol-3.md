# Protocol 3 under faults, on real machines

The last check of `lattice node` ([real-node-faults.md](real-node-faults.md)) broke P5 and P7 on slow disks, with blocks that took
microseconds. This one has real lengths, overlong blocks, lying backers and a hot shard. Its author wrote none of the node, and took the
promises from the docs.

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

## Last pass, `28275a1`

All five networks ran once on the round's last product commit, with the same schedules. **Every check held**, and each had cases on at least one network.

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

Each pass is one run of each schedule, with 20 validators on machines of like speed. The liars only sign false reports: none cheats in the ordering.
Slow disks gave heights of 1.4 s, where the last check's six nodes to a disk gave 4 s; only the delay made heights that slow here.
A line with a queue of 25 ms is [known to stall](../docs/promises.md), and was not among the schedules.

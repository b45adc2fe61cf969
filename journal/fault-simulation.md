# Simulating whole nodes

Date: 2027-01-05 · Kind: decision · Crate: faultsim · Status: stands

`ordering` and `node` were written in one go. Real networks show a bug once and do not
repeat it, and they seldom hit the moment between a signature and its sync. So both crates got a seeded
simulation.

## One runtime, or one for each process

The plan was one paused Tokio runtime for all nodes. But the engine spawns tasks of its own, so holding
back a node's future would leave its timers running: a pause would not be a pause. Each process got its own
paused runtime, and they take turns of 5 ms. That also gives clocks that drift or stop, and a crash is
dropping the runtime. The shared runtime was never built.

I expected the turns to be costly. They are not: in a profile of a fault-free seed, 13 of the 14 busiest
functions were BLS field arithmetic, with 77% of the time. Faking the signatures would give several times as
many seeds, but needs a switch in the product and would take forgeries out of the test, so they stay real.

## Bugs found

| Bug | How it showed | Fix |
|---|---|---|
| The engine skipped live leaders. It skips one that it has not heard from while it has heard a quorum, and through the overlay it hears only leaders. Once a few short terms passed, it nullified each honest leader on sight | 4 of the first 48 seeds failed `no progress`. One had 57 heights in 273 views | `9453536`: a certificate is fed as from the leader whose view it opens. Seeds 1 to 64 then passed |
| A finalization that landed on a snapshot height was not shown until the next one | `durability`, 3 of 160 seeds. The data was on disk | `41ae2e5` |
| An honest node signed two versions of a report. After a restart its lane ran the block again, and the first version was counted and left the outbox meanwhile | `conflicting reports`, 1 of 160 seeds | `6ad7a0d`: ask the ledger too |
| A node unheard for a minute dropped its hello, and never said it again, so it got no duties | Reading. A written plan then failed `no progress` | `bd064c5` |
| A censor that slowed each view to 2.5 s held the log for 20 s a term. Two in a row logged nothing for 40 s, more than a window. A comment said that would take nine | Reading, then a liar written for it | No further view after 9 s of log time |
| A liar could hold a rejoining node with one false snapshot piece a second | Reading. The unit test was held for 257 s | `3ade0aa`: 4 s for a peer's whole snapshot |
| Empty first fragments drew repair requests: 96,000 bytes drew 19,248,000 | Reading, then a unit test | `220f86f`: 16 unfinished messages a peer |
| A fragment past its sender's allowance was remembered as seen, so its repair was dropped as a replay | Reading, then a unit test | `220f86f` |

No seed has shown a fork or a conflicting vote, and fuzzing the decoders found nothing. To see that the
liars can bite, one test gives them a validator more than the budget, and demands a fork.

The term's limit is a trade-off. At 6 s a censor would get one height fewer, but honest terms would end
early whenever a height took over 1 s, as it can in a storm. At 9 s heights of 1.5 s fit. Only 9 s was run.
It shortens a censor's turn and does not remove it: three slow censors in a row can still outlast a window.

## What I got wrong

- **The healing did not heal exactly a quorum.** Other machines went down only if a crash was already
  pending. I saw one log "caught up" when it should have been dead. Until then most seeds recovered in 2 to
  10 s; then most took 36 to 50 s. That is the rule and no bug: with exactly `q` up and a lying backer among
  them, the missing reports could still matter, so the last dispute uses its whole window. The run now
  asserts how many are up.
- **Every execution gave the same reading**, so a block that was run twice gave the same signed bytes, and
  the double report could not show. Each process now has its own noise.
- **Two plans for the lost hello passed on the broken code.** With four validators the victim soon leads,
  and its own batch takes the hello; or it offers the hello on its return, before it learns how old that is.
  The plan that fails needs 18 validators.
- **The first slow censor was harmless.** It heard everything late, so it missed the start of its own term.
  It must be slow only while it leads.
- **The first double-signer could not fork the log even past the budget.** It showed its certificates to
  random peers, and its own node sent the true one to all. It now shows each only to its signers.

## Planted bugs

Each was found within the first five seeds. The whole script took 67 s on three threads, builds included.

| Bug | Seed | Check |
|---|---|---|
| A vote sent before its sync | 1 | `durability`, 4.1 s into the run |
| A second version of a report counted | 4 | `counted twice`, 24.3 s |
| A quorum one too small | 2 | `quorum`, 4.2 s |

The first was not found by a conflicting vote. A restarted node sits out, which hides a forgotten vote unless
the network is stuck. Starting each signer alone on a copy of its disk asks the question directly.

## Seeds run

Seeds 0 to 159 passed with all the fixes above and the storm rules, before the double-signer was sharpened:
31,959 heights, 2,496 disputes, 2,222 starts, 24 snapshots installed and 3,646 disks tested. The slowest
recovery took 41.0 s of the 60 allowed.

At `41996b1`, with the sharper liar, 27 seeds from 160 on were run, and passed.

## Second round: it had passed a fork

Everything above passed on 0.1.0, and then six real processes replaced a final verdict with nobody lying. The
simulation could not have seen it. It kept lost disks within the fault budget, because the docs did, and it always
healed to a mild network before it asked for progress. It tested the excuses and not the promises.

So the plans were widened first and run against 0.1.0 (`8a24b84`), before any fix existed.

| Style, seeds 0 to 511 on 0.1.0 | Failed | How |
|---|---|---|
| Calm, Outage, Rolling | 0 of 40 | |
| Amnesia | 36 of 64 | 26 `conflicting votes`, 2 `disappearance`, 8 `no progress` |
| Brink | 4 of 64 | `no progress` |
| Hardship | 22 of 64 | `no progress` |
| Hunt | 5 of 8 | `no progress`, with the plain 60 s deadline |
| Chaos | 72 of 272 | 29 `conflicting votes`, 4 `disappearance`, 33 `no progress`, 4 `stopped`, and 2 from a bug of the simulation |

- **The fork.** A conflicting vote or a denied verdict always comes first and ends the run. With those two checks
  taken out, 16 of the 50 Amnesia seeds 3, 11, ... 395 went on to two final headers at one height, the first being
  11, 27, 43 and 59.
- **The stall.** 6 of the 100 Brink seeds 4, 12, ... 796: 148, 204, 444, 468, 532 and 556. Views advance and
  nothing becomes final. Half of Brink's crashes come as the leader changes, since that is where the script had found it.
- Of the written plans in `tests/lost_folders.rs` and `tests/hardships.rs`, nine failed on 0.1.0. The one with 30%
  loss passed there.

### A sync that takes time

The node syncs on its loop, and a blocking call cannot wait for a paused clock.

| Option | Why not, or why |
|---|---|
| A thread for each process, parked inside the sync | Exact, but a seed would depend on a hand-made scheduler. Not built |
| Freeze the process after a step in which it synced | The node would measure syncs of 0 ms, and its timeouts follow what it measures. Its vote would also leave before the sync. Not built |
| Poll `tokio::time::advance` once inside the sync | Chosen. The clock jumps, datagrams carry the time at which they were sent, and the process waits for the world to catch up |

My first version charged a whole step's syncs at the rate of the step's start, so a backlog of 21 syncs cost 42 s
although the disk had recovered after 2 s. That artefact (seed 687) pointed at a real bug, below.

### Who counts as up

A run no longer knows in advance whether it owes verdicts. It tracks who has lost data and not been ready since, and
starts the 60 s when P5's count reaches a quorum. If it never does, all honest machines come back. I then demand more
than P5 says: progress whenever one of them holds the newest batch that may be notarized. That demand found
the fetch bug below, which P5 alone would have excused. At first I asked it of a holder of the newest batch with an honest
finalize vote. Seed 4955 waited for ever with such a holder up, and a liar and every other node without data. No node can tell
that a later notarized batch is not final, so I weakened the demand.

### Two deadlines are longer than 60 s

The last block is the worst case on purpose: an invalid one with lying backers and exactly a quorum up, which can use
its whole 35 s window. Windows run on log time, and a height holds at most 3 s of it.

- **Slow heights.** With 2 s syncs a height takes 6 s, so the window alone takes 70 s. I set the allowance of 20 such
  heights before the first run. Once a slow height could hold up to 10 s of log time, it was cut to 5.
- **Hunts.** I set this one after seeing failures, so it deserves suspicion. With leaders drawn by lot there is no
  public order to attack, so the hunt kills each leader within 5 ms of any node naming it. After the timeouts were
  mended, 15 such leaders held the log for 31 s and 20 for 46 s (0.1.0: 64 s and 124 s), and the dispute came on top.
  Only a cost under about a second a leader would fit 20 of them. The deadline grows by 2.5 s a leader, and a new check
  demands that the log never stands still for 60 s. The first new voter, at 55 s for eight leaders, would fail that too.

### Bugs found in the new code

No seed has shown a fork, a conflicting vote or a denied verdict since the signing record.

| Bug | How it showed |
|---|---|
| A leader that proposed and died was taken for a late one, so each stretched the next timeout: 4.3, 5.4, 6.5, 7.7, 8.8, 9.9, 11 s. Eight in a row stopped the log for 55 s, worse than 0.1.0 | 3 of 3 Hunt seeds |
| Nodes asked only a certificate's signers for a batch. When all of those had lost their folders, they waited for ever beside a node that held it | 4 of 192 seeds |
| A liar that showed its ticket and never proposed held each of its terms for 5 s, of which log time counted 3 | 1 of 384 seeds, with one liar of six |
| With 30% loss, logging (7 s), backing (12.5 s) and a whole window came to just over 60 s | 2 of 384 seeds |
| A node with a slow disk voted on every stale view in its socket, and fell behind without bound. When it became the last of a quorum the log waited for it, for over 60 s with 1.6 s syncs | Seed 687, then a written plan |

### Seeds run

Seeds 0 to 6143 at `f5b7774`, on 192 cores in 190 s: 6,127 passed, 16 failed and one did not finish. None showed a fork, a
conflicting vote or a denied verdict.

| Seeds | Cause |
|---|---|
| 3391, 3464, 5311 | The simulation: a liar answered a garbled proposal, and its own node panicked on the address |
| 250, unfinished | The simulation: three flooders set each other off |
| 4955 | The simulation: the demand above |
| 1586, 2214, 2696, 3179, 5513 | A cut just after long round trips or a pause is not detoured for 30 to 60 s. A peer's last round trip sets the wait for its echo, and a late direct echo ends a detour. A written plan missed the minute in 21 of 24 runs, and in 8 of 24 with both patched, so there is a third cause |
| 740, 3532, 4404, 4604 | Round trips of 460 to 670 ms: a restart and a block's whole life pass the minute |
| 1322, 2557 | With 1 s syncs most terms ran out before their views did |
| 3217 | A flipped bit in the journal's version stopped the node for good |

The seven planted bugs were found at seeds 1, 7, 5, 3, 24, 2 and 3, in the order of `docs/testing.md`. The script took 121 s on
six threads of a busy machine.

### What I got wrong this time

- **I blamed seed 3179 on the search for detours being slow to hurry.** A written plan for that stood still for only 6 to 9 s,
  against the seed's 29. What the five seeds shared was a storm or a pause just before the cut.
- **The first plan for the slow disk failed, then passed with no fix.** It asked only for verdicts in time, and other
  changes had made the last dispute quicker. It now measures the standstill itself, at four settings.
- **"A rejoining node trusts one answer" is a bug that 200 seeds do not find.** A node is ready only once it holds a
  finalization beyond what it was told, and the next one that it hears is nearly always the newest. To be fooled it
  must hear only a liar who feeds it old ones. The planted bug is now that it serves as soon as a quorum has answered.
- **The first `thin` drill passed on the old catch-up**: its history was 37 KB. With 677 KB, 0.1.0 is not ready after
  120 s, and the new code takes 18 s and is sent 1.2 MB.
- **Two drills do not fail on 0.1.0 every time.** `last-of-a-quorum` passed there in its one run, since it must hit a
  narrow moment. `bridged` passed in 141 s, against 22 s now, with no single wait over 60 s. The written plans for both do fail there.

## Protocol 3: the last untraced failures

A sweep at `4eae068` left five seeds untraced, and an earlier sweep one. The five replayed. None showed a fork, an honest slash or a bad block accepted.

| Seed | Check | Whose fault | Mended |
|---|---|---|---|
| 602224 | `no progress` | The product's, against P5 | Yes |
| 602047 | `no progress` | The product's | Yes |
| 604632 | `conflicting reports` | The product's, though P4 and P6 held | Yes |
| 602501 | `wrong verdict` | Outside P7, which the audit missed. It also shows a slip in B4 | No |
| 605613 | `no progress` | Outside the envelope, but within what the manual claimed for 2 s syncs | No |
| 504690 | `log time` | Unknown | No |

### A dispute that fell with its branch (602224)

Lanes work from the newest batch, because "a report is true on any branch". It is true, but it need not count. A dispute on a 30 s block opened in a batch that never became final.
The three honest validators who had not approved the block stopped at the dispute's depth, and signed `unfinished`. That is no objection, so only a dispute takes it.
The objection was not logged again, and none of the three could sign another report. The block was 68 s old in `Checking` with an idle network, and would have waited for B7's five minutes.
A lying leader could bring that about on purpose.

| Option | Why not, or why |
|---|---|
| Sign such a report only once the dispute is final | Every dispute with a head start would wait for another round of votes. Not built |
| Keep the objection beside the report, and send both | A lying objector can have another version logged first. Not built |
| Let such a report open a dispute | It changes the ledger, and who is benched as an opener. Not built |
| Pass as `unavailable` after 12 s without a dispute | Chosen. B6 then rejects the block, and the seed's verdict came 15 s after the healing |

The cost is that the backers of such a block go free, and that the reason blames the producer. The report stays in the outbox, and still counts if a dispute opens first.

### A wait that repeated itself (602047)

One of four validators slept for 85 s, while a liar and the other two failed 20 terms. Those count as log time, so leaders owed a step of 10 s, and 10 s more at 0.9 s a height.
The sleeper had counted none of it, and waited for its own clock. With the liar gone it was needed for the quorum, so its wait went into the next step, and it waited that out too.
Heights took 2.1, 2.8, 3.5 and in the end 7.4 s, on links of 20 ms. The blocks that missed the minute were the end of an 85 s backlog, but the slow heights were the product's own.

| Option | Why not, or why |
|---|---|
| Treat a long absence as a restart | Built first. The seed passed, by luck: heights still grew to 6.6 s, since the first step used all the credit |
| Credit the time that a voter has waited | A leader could then run the clock at twice the rate. Not built |
| Credit 20 s after any absence | After an outage one lying leader could take that from every window. Not built |
| Credit it only if four or more terms failed meanwhile | Chosen. Their certificates show that a quorum was up. Heights took 0.25 s at once |

### A report that was forgotten (604632)

The outbox is a node's only memory of a report that is not logged. It dropped one on an unknown block after 60 s of log time. The block had fallen with its branch, and
was logged again 147 s later. The report expired between that batch's arrival and its finality, while the lane ran the block again. Two honest readings, 94.6 and 97.9 ms, were signed.
A second version is never slashed, but it can raise the flag `double_report`. Such reports are now kept until their slots are taken, unless a node has over 256 entries of its own waiting.

### Two liars of four (602501)

The last block's slanderer is one of the healed machines, and a double reporter stayed up too. Both objected before the block was backed, so two of four opposed it, where `f` is one.
The audit counted one: the slander's event is dated past the run's end, and a refusal keeps no reports that would name its author. The check was left as it is.

B4 should still have backed the block with one of its two approvals. But a height backs blocks before it takes objections, and an early objection stands for a pass. Here that was the last answer,
so the tie was refused in the same height with no try at backing. It needs at most half of all validators to support the block, which P7 rules out for a good one.
Backing once more after the objections should mend it. That changes the ledger's states, and was not tried.

### A snapshot on slow disks (605613)

Three of four validators were up, with 2 s syncs and so 4.5 s heights, and one of them slandered the last block. Its dispute waited for the dead validator until the block was 28 s old in log time.
Just then came height 64, where every node flushes its archive and restarts its journal: five syncs in a row, or 10 s, and a failed term. The log's clock left most of that out,
so at the minute the block was only 26.9 s old. The envelope allows such heights only without faults, and this run had a third down and a liar besides.

### Log time 30 ms too far ahead (504690)

It failed once, before a seed always replayed, and passes at `4eae068` and since. Log time was 2.0 s ahead at 13.8 s, and the check allows 1 s and 7%. Voters also allow what is owed, or how late
a parent may have reached them, and the check leaves those out. That would explain it, beside a liar that proposes wrong times, but it is a guess.

### The next 5,625 seeds

Eleven failed before those mends, and none with a wrong verdict.

| Seeds | Cause |
|---|---|
| 703398 | The simulation: a node took a snapshot and crashed in one step, so its missing verdicts were not excused. Mended |
| 700543, 704959 | They pass with the mends. Not traced further |
| 700799, 705215 | The wait that repeats itself. The first mend credited only a voter that checked the first height after the failed terms, and not one that took it from a certificate |
| 701366 | A backlog of the longest good blocks, on three machines of four, with brisk heights. Not traced further |
| 703001, 704277 | Three of four were up, and an objection opened its dispute 40 s or more after the block was logged. Perhaps D1 held it behind its author's other disputes. Not traced further |
| 702589, 705158 | Syncs of 2 s or delays of 1.5 s, beside a restart or lost data, which is outside the envelope. But heights then came 20 s apart, or not for a minute. Not traced further |
| 705389 | Exactly a quorum was up and one was restored. A dispute still lacked its quorum at the minute. Not traced further |

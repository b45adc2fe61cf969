# Sheets: one signature for a validator's unlogged vouches

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

The notes that were taken while this was built are lost. This entry was written afterwards, from the commits, the code and the study that came before. Each figure says where it is from.

## The problem

In 0.6.0 a block's 37 readings each had 81 bytes, a signature that every validator checked, and a sync at their author. A height held 6,000 entries, so the simulated log stopped at 265 blocks a second.
Among 1,023 real validators it [delivered 159 of 250](where-the-time-goes.md), and the p99 was 43 s. Lanes were 29% busy meanwhile.

Nearly all of those entries are *vouches*, which say no more than "valid, and it took so long".

## Options

These are single simulated runs of a prototype, with 682 blocks a second offered to 1,023 validators at three sites.

| Option | Verdicts a second | p99, s | |
|---|---|---|---|
| 0.6.0 | 264 | 48 | |
| Only lift the caps | 473 | 14.8 | Batches reach 2.2 MB, and views fail |
| **Sheets** | 605 | 5.5 | Chosen. [Windows and the pace](cost-of-a-vouch.md) bring the rest |
| Three blocks under one sample | | 6.4 | A bundle takes up to a second more to fill |
| A BLS certificate for each block | | | By arithmetic: 280 ms a second at every voter. And readings differ in their times, which calibration needs |
| A layer that spreads entries before they are ordered, as in Narwhal | | | By arithmetic: a round more, and 3,000 datagrams a second at every node. The leader's line was not the limit |

Among 100 real processes at 114 blocks a second, the prototype cut a node's bytes from 514 to 99 KiB a second, its syncs from 39 to 11, and its CPU from 69 to 53 ms.

## The design

A validator sends the leader *all* its vouches that the log lacks, under one signature on a hash chain. Each sheet replaces the last.

- Batching usually trades delay for cost, since something waits for the batch to fill. Here nothing does. A sheet leaves at once, and only the newest is logged.
- The author cannot know which lines the leader has logged in the meantime. With a signature on a list, the leader would have to log those again. With a chain it drops the front and keeps 20 bytes.
- A lost sheet needs no repair if another follows.
- On the way to the leader a line names its block by shard and slot. A producer can sign two blocks for one place, and have one logged on each branch. An honest sheet about the other would then fail its check, and its author be shunned.
  So the short form carries 8 bytes of the chain's end, and a sheet that does not match is only set aside.

## Why it is safe without a sync

Everything else that a validator signs is on its disk before it leaves. We had [once refused](budget-of-a-node.md) to drop that for readings, because a validator could then sign two readings of one block. It can now, and that harms nothing.

| What a crash could do | Why it does not matter |
|---|---|
| It forgets a vouch, runs the block again, and signs another time or even another finding | A reading is never evidence (N1, E2). The ledger takes the first, calls the second `Late`, and keeps no offence. R3 judges only reports, so P1, P3 and P6 do not see it |
| The two versions are logged on two branches | Only one branch becomes final. Each version is a true run, so either is a vote that the validator could have cast alone |
| It forgets a vouch that no leader got | Its seat is still unanswered in the ledger, so the plan asks again. That costs one run |
| It forgets one that is in a batch | The batch is synced by its voters before they vote, which is all that P2 asks |
| It vouches, forgets, and later reports | Reports have their own signatures, and are synced first. P4 counts only those |

A restored backup could always do all of this, so the ledger had to bear it already.

## What a leader can do with one

It cannot change a line, reorder lines, or drop one from the middle or the end. It can drop more of the front than the log has, or use an older sheet. Both are censoring, which it could do before.
To attach a signature to other lines it needs a second preimage of 160 bits. A collision is of use only to the signer, who may sign anything anyway.

Three rules had relied on readings that stand alone.

- **A leader puts off votes against a block,** while lying backers may still answer (W8). A line cannot be put off without those before it. So only vouches go into sheets, and a leader takes no sheet that holds anything else. If a change of the rules makes a line something else, its author signs it alone.
- **A canvass must show what a censor left out** (D4), in a form that any voter can pass on. So the author takes that vouch out of its sheet, signs it alone and syncs it.
  A tester (a model that wrote none of the code) found by reading that one liar could then ask about all open blocks, and bring back a signature and a sync for every vouch of the network. A vouch now leaves its sheet only if its block is disputed or 6 s old. No other block can be given up.
- **A forgery must not cost a height.** The leader checks sheets with the other entries, and chooses again without whoever sent a false one.

## Copies for the next leader

With [terms of two views](terms-of-two-views.md), half of all batches are a term's last. What missed such a batch left again only when its author had seen it, and from far away it then missed the next leader's first too.
So in a term's last view, where round trips take 15 ms or more, offers go to both leaders. The study had found no gain in this, with terms of four views.

Alone it took the p99 of `fast-calm` from 2.44 to 2.39 s and from 2.36 to 2.34 s, on two simulated seeds. That is little, but so is its cost: offers were 1% of all bytes among 1,023 real validators, before and after.
We did not time it alone on real processes.

## What is left

With sheets and all else of `8d0c64c8`, 1,023 real validators carried the 250 blocks a second, at p99s of 7.7 s disputed and 6.7 s undisputed.
A height still has about one signature for each validator, however short it is. Those are half of its bytes, by arithmetic, and the largest cost on the way to a vote.

# Adding and vacating seats

Date: 2027-01-08 · Kind: decision · Crate: ledger · Status: stands

**The problem.** A network could never gain a validator, or drop a seat whose operator had vanished. One number, `rules.validators`, served as both the head count and the range of ids.
The rules that came of this are G6, G8, G11 and G12 in [the docs](../docs/changes.md#the-rules-of-motions).

## Which number keeps the name

| Option | Verdict |
|---|---|
| Renumber the seats at each change | Ids are in signed reports, verdicts, signing records and links |
| `rules.validators` is the space of ids | Every use of `q` and `f` is then silently wrong until it is found, in the verdict rule and in clients too |
| `rules.validators` stays `n`, and the type `Seats` has the ids | Chosen. A range that is missed leaves a validator out, which costs time and not safety |

The guess about missed ranges was too kind. The wait for stragglers counted over the whole roster, so after growth it expected more reports than the block's set could give, and the ledger panicked on an underflow.
The property test found that with its first seed, and so did the first scenario.

## The encoding

`add-seat` and `vacate-seat` are new kinds of change, so released verifiers stop at them. As extensions they would be passed over, and after 4 grew to 10, three old keys would still be a quorum to those verifiers.

A committee lists a placeholder in each vacant seat. So the stored committee keeps its released form, and a leaver's node sees what it sees when its seat is given away.
The placeholder's keys are all ones. Zeros are a point of small order in Ed25519 and X25519, for which anyone can sign, and the leaver's own keys would go on working wherever a check of the set was forgotten.

## From 600 to 900

| Option | Verdict |
|---|---|
| Motions of 300 changes | A new identity takes 1 ms to check, so any liar could cost every node 0.3 s a height. One newcomer who never arrived would hold up all |
| 16 changes, and new seats take the next number, as shards do | Each of 19 motions would wait for the one before |
| 16 changes, any free number, any number of motions at a handover | Chosen. 19 × 400 approvals at 128 a height are 60 heights |

That needed one more change. A motion was approved for as long as its approvals were a quorum, so the first handover of a growth would have undone the others' approval. The ledger now notes the height of the approval.
The reverse case needs a recount: after a shrinking, a motion can have a quorum and no one left to give it a further approval.

## How fast the set may change

Each era's certificates count only under its own keys, and the old era is final before the new one signs. So agreement needs no overlap between the sets. The history does.

1. At most `f` operators leave at one handover. The last header has `q` signers, so `2q − n` of them stay, which is one more than P2 lets lie.
2. At most `f` of the new set are novices, so a quorum of it holds the history.

Neither keeps the liars under a third: vacating `f` honest seats beside `f` liars gives them half. No rule can know who is honest, and a quorum has consented.

The ledger does know who is heard. Among 10 with 3 dead, vacating 3 others would leave 4 of 7, and halt the log for good.

| Guard | Verdict |
|---|---|
| A quorum of those who stay must have approved | The first design. An approval can be 30 days old |
| Check when it passes, and put off its handover if need be | Motions that have passed keep their order and cannot be withdrawn. A stuck one would block the very motion that replaces the dead |
| It stays open, and passes in the height before its handover unless too many are *absent* | Built, and it failed on real nodes. Two of six were killed, two others' seats were vacated about 15 s later, and the log halted. Absence takes 12 s of silence and most of 24 skip lists |
| The same, after a roll call | Chosen. Withdrawal and expiry work as for any open motion |

The roll call asks for signs of life, where absence only looked for signs of death. It takes the 16 heights of the notice, so it finds every validator that was dead at the last approval, and costs at most one hello from each.
One that dies after its answer is not found. The log then waits for it, as it would had it died just after the handover.

A hold used to put off a vacating like any other motion. In fault seed 40000142 it then shared its handover with a change of operators, and 4 of 10 left at once. It now goes back to being open.

## Which set judges an open block

| Option | Verdict |
|---|---|
| The new set, with a new order | Votes are public by then, so liars get a second try at the sample. After a growth by half, the dispute would wait for newcomers who are still catching up |
| Hold the handover until no block is open | The door would shut for up to a minute, and one objector could keep it shut |
| Log new blocks without the leavers, and hand over once the older ones have closed | No handover would tell a verifier which blocks those are |
| The set of its logging, with leavers counted as missing | Built first, and dropped. Its code is in [a patch](adding-and-vacating-seats-missing.patch) against commit d437817d |
| The set of its logging, less the leavers who have not reported | Chosen |

The fourth held a handover back while any open block needed the leavers for its quorum, and packed only `f ÷ 2` leavers into one. It passed the property test, which asked only whether enough seats remained.
The fault simulation broke it in 2 of its first 30 seeds. In seed 40000013, 3 of 10 died 5 s before three seats were vacated, which left a dispute 6 reports of the 7 that it needed. In 40000005 an undisputed block was still open after 84 s.
A quorum of every set was up all along. No check before a handover can prevent that, since the failure may come just after it.

So a leaver without a report now drops out, and the block's `n` falls. A leaver with a report stays in, so the reports never outnumber `n`, which R2 needs.
The set is then all who stay and `r` who have reported, and `q(n + r) ≤ q(n) + r`: any quorum of those who stay closes the block. P1 holds for the first set too, since a quorum of it and a quorum of the last set's reports must meet.
This deleted the counting for each block. A verifier finds `n` from the handovers between `logged_us` and `closed_us`, so verdicts did not change their form.

It is sound only if those who stay are a set that a quorum chose. Swap 3 of 10 at one handover, and 3 liars would be over a third of the 7 who judge the open blocks.
So one motion cannot both add and vacate, and a vacating waits for the blocks from before the last growth. Giving a seat to a new operator still does both at once, because that operator takes over the seat's say.

A reviewer (a model that wrote none of the code) then showed that liars choose `r`. Among 900 with 299 liars, vacate 100 liars who have reported and 200 honest seats: the set is 700, its `f` is 233, and the 299 votes won a tie and accepted an invalid block.
Among 10 with 3 objectors, vacating one of them and two honest seats left 5 approvals of the 6 that a good block then needed. Under a third lied in every era.

| Mend | Verdict |
|---|---|
| Drop the leavers' reports | A block could be accepted although a counted objection went unslashed, against P3 |
| Judge their reports, and leave them out of the quantiles | A second kind of report in the verdict rule, in every verifier and audit |
| Their votes always go. The handover waits for the verdicts on their plain reports, and new ones are refused from the approval on | Chosen. Honest lanes sign only guarded reports, so it costs them nothing, and a liar cannot put off its removal |

The `r` reports are now all inside the block's band, and so on the side of its class. A block with no band yet is judged by exactly those who stay.

The reviewer found the same flaw in giving a seat away, which is older: a lying leaver's vote stayed beside its report, and lying newcomers added theirs. Every leaver's vote now goes, and a vacating waits for those leavers' plain reports too.
Dropping the vote alone left a block in a fault test one short of its turnout for 84 s. So such a seat still counts for the turnout, and its new operator may vote.
A change of operators alone does not wait. So in a dispute that is open across one, the reports of liars who left and of liars who came do add up.

Three costs remain. Lying leavers' guarded reports on a bad block can be too shallow to refute its backers, who may then go unslashed, though the block is rejected.
The order keeps its leavers as silent places, so a block that is open across a large vacating may need its tie, which takes up to 12 s.
And a block from before a growth needs a quorum of its own set: if 2 of the first 4 fail just after growth to 6, the log goes on, and that block waits for them.

## Limits on the rules

Among 4 validators a margin of 3 is beyond the liars. Among 100 the same rules give a margin of 7, which a third reaches about once in a hundred.
And `backers ≤ 2q − n` is not monotonic: it allows 3 backers among 5, and 2 among 6. So every change of size is checked, in both directions.

A size must keep each limit that held before it, and need not meet the others, since `lattice genesis` and earlier releases let networks begin outside them.
Open motions are checked again whenever the coming size or rules change, or weak rules that were written for 20 validators could pass among 100. `propose` works out the nearest rules that fit.

## Those who leave

The first design blanked a vacated seat. Then no proof would have shown a leaver's last stake, which is what its chain must refund. A vacant seat now keeps the stake and the counts.

## Measurements

All are from a dev build on a busy host.

**The ledger,** with one motion or 128 approvals or arrivals in each height, and 200 blocks open while it shrinks:

| Change | Heights | Longest ordinary height | Longest handover | The committee follows, in all |
|---|---|---|---|---|
| 4 to 6 | 64 | 0.02 ms | 0.03 ms | 0.07 ms |
| 600 to 900 | 192 | 1 to 4 ms | 0.4 ms | 11 ms |
| 900 to 600 | 192 | 0.6 ms | 4 ms | 1 ms |
| 1,334 to 2,000 | 448 | 1 to 5 ms | 2 ms | 30 ms |
| 1,984 to 1,334, beside 440 motions that stay open | 896 | 407 ms, then 8 ms | 42 ms, then 4 ms | 3 ms |

The 407 ms were the worst gap. Every open motion is checked again when a resizing passes, and each of its changes built the set anew. The check now lays the changes over the set.
The 42 ms came from filtering each open motion's approvals once for each change, which is now done once.

**Verifiers,** on a dispute in which all have reported, from the genesis file alone. `lattice verify` also checks every key of that file and every report.

| Network | The proof's size | `lattice verify` | `client.py` |
|---|---|---|---|
| 4 grown to 6 | 5 kB | 0.02 s | 0.15 s |
| 900 from the start | 244 kB | 1.2 s | 0.17 s |
| 600 grown to 900 | 432 kB | 0.7 s | 0.23 s |
| 1,334 grown to 2,000 | 960 kB | 1.8 s | 0.33 s |

On six real nodes with seat numbers up to 1,999, `/v1/validators` took 13 ms, every other page and route that was tried under 6 ms, and `propose` 0.5 s. Each `approve` waits for a height, so it now takes several ids.

**The real 0.4.0** verified proofs, with `lattice verify` and `client.py`, after a change of rules and stakes. After a seat was added, and on another network after two were vacated, both refused every new proof and named the unknown kind. A saved proof still verified.

**Work on added seats.** Seven real nodes took in an idle validator, one that read 15% of the true time, and an honest one that was made five times slower. After 220 s the proof showed the first as `idle`, the second as `often-refuted`, and no flag on the third, which had 2 readings and 9 late ones.

**The property test** passed 2,000 seeds, of which CI runs 60. Six faults were planted in the ledger. The tests missed one, a dispute that was not told of its smaller quorum, and gained an assertion for it.

# Adding and vacating seats: the design

This is argued, and not built. Only the type `Seats` and its use in the protocol, the ledger and the API are in the code.

**The problem.** A network can never gain a validator, or drop a seat whose operator has vanished. One number, `rules.validators`, served as both the head count and the range of ids.

## Which number keeps the name

| Option | Verdict |
|---|---|
| Renumber the seats at each change | Ids are in signed reports, verdicts, signing records and links |
| `rules.validators` is the space of ids | Every use of `q` and `f` is then silently wrong until it is found, in the verdict rule and in clients too |
| `rules.validators` stays `n`, and `Seats` has the ids | Chosen. Thresholds stay right wherever rules are at hand, and an open block already keeps its rules. A range that is missed leaves a validator out, which costs time and not safety |

An order is now drawn from `Seats`, and carries it. A test holds an order with vacancies equal to that of the occupied seats alone, so the sampling bound depends only on `n`.
The golden log's verdicts did not move.

## The encoding

| Change | Its bytes | Meaning |
|---|---|---|
| `add-seat` | `u8(8), u16(validator), keys, possession, u32(length), address` | The next id or a vacant one, as with shards. It needs an arrival, and makes a novice |
| `vacate-seat` | `u8(9), u16(validator)` | The operator becomes a leaver |

Both are new kinds, so released verifiers stop at them, as they were [seen to](changing-shards-and-stakes.md) at a new shard. As extensions they would misjudge: after 4 grew to 10, three old keys would still be a quorum to them.
A verifier keeps the set, demands `ceil(2n/3)` of it, and refuses a signer outside it. Ids are used again, since bitmaps end at 2,000, and a stake's revision and `since_us` already tell a seat's operators apart.
A change of the rules leaves `n` as it finds it, as it does `shards`. `rules_at` must then fold all changes, and the stored `Seating` must gain the set and still read its old form.

## How fast the set may change

Each era's certificates count only under its own keys, and the old era is final before the new one signs. So agreement needs no overlap between the sets. What needs one is the history:
someone in the new set must hold what the old one made final. Let `n`, `q` and `f` be the old set's, and primed ones the new set's.

1. **At most `f` operators leave at one handover,** vacated or replaced. The last header has `q` signers, so `2q − n` of them stay, which is one more than P2 lets lie.
2. **At most `f′` of the new set are novices,** counting the motions that have passed. That is G8 with the new `f`, so `q′` seats hold the history, and no quorum is of newcomers alone.

The second lets a set grow by half at a step, each after the last newcomers have fetched the history: 4, 6, 9, 10, and 600 to 900 in one. The first lets it shrink by a third: 10, 7, 5.
A vacating lowers `f′`, so it must wait for novices too. It has no arrival to hold back, so a motion needs a state of "approved, and waiting for room". The first rule puts a motion off to the next handover.

Neither keeps the liars under a third: vacating `f` honest seats beside `f` liars gives them half. No rule can know who is honest, and a quorum has consented.
The ledger does know who is heard. A motion should also wait unless `q′` of the new set have approved it or have arrived, or vacating the living could halt the log for good. Among 10 with 3 dead, vacating 3 others would leave 4 of 7.

## Which set judges an open block

| Option | Verdict |
|---|---|
| The new set, with a new order | Votes are already public, so it gives liars a second try at the sample, and P1's "two-thirds of all" changes in mid-dispute |
| Hold the handover until no block is open | The door would shut for up to a minute, and one objector could keep it shut |
| The set in which it was logged | Chosen. Its order, margins and `q` stay, and a verifier already finds its rules by `logged_us` |

That set loses its leavers, whose keys no longer count. By the first rule `q` remain, but that leaves no room for any that are down, and two handovers within a block's life would leave too few. P3 would then reject a good block.
So a handover that vacates seats is put off by 64 heights while an open dispute has fewer than `q` who have reported, or who stay and have been heard lately. The same count for an undisputed block, which may yet be objected to,
must hold at once for all new blocks, so it becomes a condition of passing: `q` of the old set stay and have approved. Only one such handover may lie within an open block's life. A seat that is added has no say in older blocks, even if its id was in their set.

## Limits on the rules

`backers + checkers ≤ n` and `backers ≤ 2q − n` must hold after each motion, so one that shrinks may have to change the rules too. An open motion that no longer fits when another passes is dropped.
Growth is the subtler case. Among 4 validators a margin of 3 is beyond the liars, and among 100 the same rules give a margin of 7, which a third reaches about once in a hundred.
So a motion that adds seats must leave B5's margin over `f`, or at the default's 35 or more (37 above 1,000 validators).

Skip lists are 80 heights old when they are used, and their weights follow from `n` and `f`. They must be made anew for the new set at the handover: vacated names dropped, and the list cut to `f′`. The bench is trimmed to `f′` likewise.

## What is left to move

Admission must ask the block's own set. The roster and the ratios must grow with the ids, and the waits in `closing.rs` and `class.rs` must leave out the vacant.
Links, tallies, the courier and the planner must resize at a handover, and a node must start on a seat that its genesis file lacks, with its label and its signing record.

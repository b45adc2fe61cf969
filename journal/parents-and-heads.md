# Parents and heads: only an acceptance waits

Date: 2027-01-10 · Kind: decision · Crate: ledger · Status: stands

## The problem

In a trial of 0.6.0, eight children of one parent were all accepted, and 61 descendants of a rejected block got final
proofs. [One statement for a block](one-statement-for-a-block.md) fixed the bytes and the rule: a block is accepted only if its parent is
its shard's head. This entry is about making that cost nothing. A shard at 125 ms has about 13 blocks under way, and one
dispute of 3 s puts 24 more behind it.

## Where a block waits

The plan said that a block "stays open" until its parent's verdict. Reading the planner changed that. Some 25 places there count
or walk the open blocks: a shard's places, the storm's size, the door's room, who is late, and the alarm for an overload. Each would
have needed an exception, and a missed one would have written off honest lanes as late on a block that no one asks them about.

| Option | Outcome |
|---|---|
| It stays open, with a flag | Lost for undisputed blocks. It holds about 4 kB of votes and order among 900 validators, by arithmetic, and could still get a dispute, which is a state that no rule knew |
| It leaves the open blocks, with its whole outcome | Lost for disputed blocks. The slash would come before its verdict, so proved stakes would differ from proved penalties. And a handover could change `n` between the judging and the verdict, so that no verifier could recompute it |
| Undisputed blocks leave, and disputes stay but are hidden | **Chosen.** An undisputed verdict has no reports and no penalties, so it depends on no era. What waits is about 200 bytes. A won dispute stays with the handover's rules, and `Ledger::open_blocks` leaves it out. So the planner's lanes needed no change at all |

Work is counted, and the planner learns a block's length, when the votes accept it. So `Effects::closed` and `Effects::verdicts` no longer
pair up. One place in the node used their equal lengths to tell this protocol from earlier ones, and would have silently stopped keeping receipts.

## What else differs from the plan

- **Slots rise along a chain.** The plan allowed any order. With rising slots one pass closes a chain, a leader logs the lowest first, and a
  parent at or below the head's slot is known never to come. A stolen key that jumps to the last slot is undone by the motion that replaces it, which can set a head with any slot.
- **`Manifest` is flat**, and not a `Block` with options. Every `block.shard` still compiled.
- **A late child of a rejected block is logged, and rejected in the same height.** Refusing it would save a verdict, but a client that had a 202 would then wait for one for ever.
- **A disputed block whose parent lapses is rejected as an orphan.** Lapsing it would bring an objection back without its dispute, or lose a slash.
- **One route gives all heads.** The commitment is a tree all the same, so a client can cut one shard's path from it.

## The door

A node used to send a leader only what the ledger would take now. A child would then wait until its node had seen the parent's batch. By arithmetic that is
one block in two heights, where a hot shard makes four. So nodes send children at once, the leader keeps them in the peer's line and not its queue, and the ledger takes a
batch's children in the order of their slots.

A child whose parent never comes is wanted for ever, which no block was before. Three places had to stop it from harming other shards: a node's outbox keeps
32 for each shard and for 2 s, the leader's queue keeps none, and a node's line does not count one as its oldest. Among 1,023 validators a node tells of only its two oldest.

## Figures

`lattice sim world-calm`, as it is and with `linked_shards = 140`. Each linked shard builds on a bad block for 3 s. No seed was tuned on.

| Seed | Undisputed p50, s | Undisputed p99, s | Longest disputed, s |
|---|---|---|---|
| 61 | 1.573 → 1.613 | 2.33 → 2.64 | 3.57 → 3.34 |
| 71 | 1.594 → 1.637 | 2.39 → 2.52 | 3.16 → 3.45 |
| 72 | 1.614 → 1.653 | 2.47 → 2.50 | 3.40 → 3.17 |

The median rises by 2.4 to 2.7%, where a tenth was allowed. We had feared more, since a child waits for the slowest of its 13 ancestors. But those are older by 125 ms
each. The p99 rises by 0.03 to 0.31 s, and so passes the goal of 2.5 s in two runs of three. An undisputed child of a disputed block waits for that dispute, and nothing can take that away.
On seed 61, 169 good blocks were orphans of the eight bad ones.

Blocks without parents pay for a larger `Entry` and a few look-ups. The planner's example `height 1023 250` was run before and after each of the two commits, in turns, on a busy
host. Each cell has three runs, in ms for a height of 62 verdicts. The signatures' step did not change, and shows the noise.

| Build | A leader chooses | The ledger | The plan | Signatures |
|---|---|---|---|---|
| Before `Manifest` | 2.33, 2.35, 2.31 | 5.31, 5.16, 5.26 | 3.89, 3.86, 3.89 | 9.66, 9.13, 9.64 |
| With it | 2.55, 2.46, 2.27 | 5.46, 5.40, 4.91 | 3.97, 3.96, 3.70 | 9.98, 9.64, 8.85 |
| Before heads | 2.45, 2.46, 1.99 | 5.18, 5.30, 4.29 | 3.92, 3.85, 3.34 | 9.70, 9.93, 7.69 |
| With them | 2.58, 2.36, 1.94 | 5.47, 5.29, 4.09 | 4.13, 4.06, 3.02 | 9.83, 9.49, 7.49 |

Against the signatures' step, each commit moves a step by 4% or less on average, which these runs cannot tell from nothing. That would be about 0.2 ms in a height of 250.

On 13 real processes with a pause, a wiped node and a handover (`checker/scenarios/linked.toml`), both audits held. Before the pause, no block
waited over 0.4 s longer to be logged than the quickest did. The host was overloaded, so that run's other times say nothing. 152 seeds of the fault simulation passed with links: 64 from 0, 24 each from 5,000,000,
20,000,000 and 40,000,000, and 16 from 30,000,000.

A tester (a model that wrote none of the code) replayed H1 and H5 on 2,162 verdicts under 79 faults, and found none wrong. It did find that `propose` would not
set a head that an earlier motion had set, since it took that motion for its own success. Blocks move a head without any motion, so such a proposal is now always made.

## A bug that the change of type made

The upgrade from protocol 6 re-reads each part of the ledger whose encoding is unchanged, by its bytes, so the compiler checks nothing there. We converted the open
blocks, and missed that a validator's arrears hold a block too. A ledger with arrears then stopped its node at the upgrade. The ledger's own tests and the seeds passed. Two of
the stored networks in `tests/cli/released` caught it, which we had run only after the change had gone in.

## What it costs

- A liar's false objection now holds up a whole shard for its dispute, about 1.5 s, and a rejection that P3 forces takes the block's descendants with it.
- Backers who lie for a block that is orphaned before anyone objects go free. That block can never be accepted, so they gain nothing.
- A liar's plain report on a block that then waits makes that block unable to return after a lapse. Keeping the report would have made handovers wait for blocks outside the open ones.
- A test network's producer follows its plan, so after a forced rejection of a good block the rest of that shard's run is orphans.

## A child that lapsed at every height

A second tester (a model that wrote none of the code) let a block lapse, built anew on the head, and then sent the lapsed block's child. It was logged and lapsed again at every height, and never got a verdict.
Two places asked whether a lapsed parent still mattered. Admission said no, since the head had passed its slot, and the link said yes. The link now asks admission's question, so such a child is an orphan.
Our test of a lapse had only sent the same chain again, though the manual advises building anew.

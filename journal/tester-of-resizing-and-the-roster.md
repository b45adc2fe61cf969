# An outside test of resizing, the roster file and the speed work

Date: 2027-01-08 · Kind: review · Crate: docs · Status: stands

A tester (a model that wrote none of the code) read the new rules against the promises, and then ran real nodes. Protocol 5 was about to become final, so the ledger came first.
Its client recorded every request and answer, and compared every node's verdicts with the first that any had served.
It worked out each dispute's set, and R1 to R3, from the handovers with code of its own. Proofs went through `lattice verify`, and a few through the Python client.

## What broke

| | Promise | What happened | Shown by | Mend |
|---|---|---|---|---|
| 1 | P7 | A lying leaver with a report kept its vote while `f` fell. Of 900 with 299 liars, vacating 100 liars and 200 others left 299 lying votes against an `f` of 233. B4's tie then accepted an invalid block, or refused a good one, if honest lanes were 12 s late | Ledger tests among 16 and 900 | A leaver's vote is dropped |
| 2 | P7 | Of ten, three liars objected, and one left with two honest seats. The block's set had 3 liars in 8, so a good block was rejected that either era would have accepted | A ledger test | A vacating waits for its leavers' plain reports |
| 3 | G12, P5 | Three of ten never returned from a power cut. A hold put off the vacating of three others, and nothing checked it again. The log halted with seven up. It also halted if the three were killed 24 heights before the handover | Real nodes | A roll call, and a hold opens the motion again |
| 4 | G12 | A vacating that was put off shared its handover with later motions, so five of ten left at once | A ledger test | The same |
| 5 | A change needs two-thirds of the files | An election was undone while its motion's author was down. All nodes said `matched`. The dropped newcomer then took the seat, and every node refused its file from then on | Real nodes | A roster's motions expire in ten minutes |
| 6 | A roster's payment is made once | A newcomer's first payment was never made, since the chain cannot know its seat's revision. The status said that all had passed | Real nodes | Payments are numbered by operator |
| 7 | `verify --stakes` proves what a leaver is owed | A proof that was built from the handover which added the seat again showed the vacant seat with a full stake | Real nodes | Such a proof names no vacancy |
| 8 | P7 | The first mend of 1 missed seats that are given away, which is what a roster does. Even without resizing, lying leavers and lying newcomers could both vote: 449 of 900 | Ledger tests among 10, 16 and 900 | Every leaver's vote is dropped |
| 9 | G10 | The mend of 3 made one payment use up two revisions | A ledger test | A hold undoes the revision |
| 10 | An absent newcomer delays the others by a minute or two | A newcomer that had arrived for one motion never arrived for a second. It waited for 700 heights, until the absent one came | Real nodes | A welcome names the motion that still waits |
| 11 | The sampling bound | Tries are counted by the term, and only honest leaders resign after one height. Liars who kept that up would have had 206,000 terms a day in place of 92,000, and a chance of 1.1 × 10^−4 | Arithmetic | After a first spell, one height in 24 may end a term early |

In 1, 2 and 8, under a third lied in each era. The flaw was the same each time: **an open block mixed two sets, and the assumption about liars holds only for each set alone.**
Find 10 lay between two changes that were each right by themselves.

The scripts for 3 and 5 to 10 passed on the mends. The tests of 1, 2 and 4 were not run again, since the new rules refuse their set-up, and those mends were only read.

## What held

| Promise | Run | Result |
|---|---|---|
| P2 to P7 while the set changes | Five runs of seven minutes, with a follower. 33 elections among 4 to 9, by files that arrived late or went back. 30 kills, 27 pauses, 27 wiped folders, 17 cuts and 14 kills of all nodes | 3,131 blocks had the right verdict, which was the same on every node. All 85 disputes slashed the liar and no one else. The longest wait was 33 s |
| Nodes, `explain` and the formats agree on a block's set | Three of ten dead seats were vacated in mid-dispute | All three found a quorum of 5, and the objector was slashed |
| A leaver is told when it may stop | Every leaver of those elections | All were told, and no history was lost |
| Recovery needs no founder | All five founders left, and seats 0, 5, 7, 40 and 1999 were added. Then a wiped folder, a wiped machine, `reset`, and `genesis --continue` with three of five wiped | Every verdict was kept |
| 0.4.0's verifier refuses a resized network | A network of 0.4.0 was upgraded and grown | `verify`, `explain` and `submit` refused new proofs, and an old proof still passed |
| A minority's files change nothing | Four files of seven, for 50 s | Nothing changed |
| A rotation neither costs a seat nor saves one | Two leavers and a stayer rotated during an election | The right set was seated |
| P2 and P5 with spares and dozing | 64 nodes and two light blocks a second. 21 paused, then 6 killed, then 21 neighbours killed | 221 right verdicts, and a longest wait of 3.9 s |

Reading found no fault in the safety arguments for spares, for notarizations that are checked late, for dozing, for the planner's changes or for a slash factor of 2.

## Wrong guesses

- A block logged at its handover's own log time would get the old `n` and the new seats. But voters refuse a step of zero.
- A roster entry with a leaver's link key might have blocked an election silently. The file is refused, with the cause.
- Three alarms were the rig's own: blocks of 1.5 s that it took for good, a program that was replaced under running nodes, and 64 nodes given more work than four cores can do. Those runs are not counted above.

## What remains

- Across a change of operators alone, a leaver's plain report still counts among that block's liars.
- For ten minutes, a change from an earlier roster file can still pass.
- Validators that die after they have answered the roll call can still halt the smaller set until they return.
- No real node lied in its votes or as a leader. Only nine of the 85 disputes were open across a handover, no network of over ten was resized, and the 64 nodes ran once.

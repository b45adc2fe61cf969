# Five lies that cost no stake, and one bench that is not earned

Date: 2027-01-09 · Kind: decision · Crate: ledger · Status: stands

A reviewer (a model that wrote none of the code) listed these. I changed no rule for them. The reasons are arguments, and no variant was run.

R3 slashes only on `q` reports, and only a dispute has those. P3 then rejects the block if its objector escapes. So every further dispute is a further chance to reject a good block, and a right verdict comes before a punished liar.

| Case | What a slash would take | Why not |
|---|---|---|
| An objection from the bench | Its dispute | With exactly `q` up, the liar escapes each time and rejects block after block. P7 allows it one. Opening only once `q` have voted for the block does not help, since one of them can die or withhold before it reports |
| A witness who lies after the outcome is decided | A wait for it | It can lie just after any wait, and its report then changes as little as silence, which P1 leaves free. A wait beside other disputes would also hold their lanes |
| One or two who vouch for a bad block | A dispute without backers | A liar anywhere in the order could make all run any block. Its vote is counted as refuted, which flags it |
| The backers of a block of about 2 s | Nothing would do | A vouch of 1 s is within `slash_factor` of the truth, and P1 forbids the slash. They are benched |
| The backers of a block that hangs the executor | Reports from lanes that have measured nothing | A hang can be the machine's own fault, so lanes pass |

Slashing after the verdict would avoid the first row's risk. But a verdict is its slash list and is final (P2), so that needs a second kind of verdict, which no client knows.

**A lane of 0.4.0 or earlier can be benched** on a block that was open at the upgrade. Its plain report is the same as a liar's, and R3 judges every counted report. Sparing such reports the bench would let a liar force a second rejection, whereas the bench costs an honest lane no stake. `known_issue_an_earlier_protocols_honest_objector…` shows it.

## Later attempts

The third row is [mended in a calm network](lone-vouchers.md), and the old lane [may vouch](an-old-lane-on-the-bench.md). Two more were built, simulated, and taken out.

**An objection from the bench opens a dispute,** if its author has stake and no other dispute is open. In `small-chaos` that slashed 106 objections in place of 71. But with 10 of 30 down, one liar then got 53 good blocks rejected in five runs, against 5. That breaks P7.
A safe form would have to gather a quorum's reports before the objection counts. That is a second kind of dispute in the ledger, the planner and the lanes, and I did not build it.

**Every dispute waits its second for late witnesses,** and not only a lone one.

| | Slashes | Bad blocks punished | Longest wait |
|---|---|---|---|
| `cartel-flood`, three seeds | 659 to 887 | 149 to 85 | 33 to 47 s |
| `large-cartel`, one seed | 182 to 221 | 27 to 30 | 42 to 53 s |
| `small-resizing`, 20 seeds | 638 to 622 | 220 to 216 | 24 s |

It catches more witnesses, but lets backers go, and uses most of what is left of the minute in a simulator that is too hopeful in storms. A witness who waits two seconds is as free as before.

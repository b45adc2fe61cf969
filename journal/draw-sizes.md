# How many to draw

Date: 2027-01-05 · Kind: decision · Crate: ledger · Status: replaced

## Spare seats

An undisputed block waited for the slowest of 3 backers and then the slowest of 30 checkers, on machines that differ
fivefold. In the simulator that alone put the p99 over 6 s. Commit `2549fe6` has the sizes as `K_SB` and `K_SC`.
The figures are the worst undisputed p99 in `steady` over seeds 1 to 3; the slower log is
`--height-interval 560ms --vote-round 350ms`.

| Backers, checkers drawn | p99 | On the slower log | Executions |
|---|---|---|---|
| 3, 30 | 6.2 s | not run | 259,908 |
| 5, 30 | 5.3 s | 6.1 s | 270,653 |
| 3, 34 | 5.5 s | not run | 282,803 |
| 4, 32 | 5.0 s | 5.8 s | 277,129 |
| **5, 34** | 4.7 s | 5.4 s | 294,031 |
| 5, 36 | 4.5 s | not run | 305,600 |

The bound on a bad block passing is untouched, since it already holds for every prefix of the checkers.

Spare backers had a cost that we first missed. A vouch that came after the block was backed was refused, and then
counted in the dispute as a witness's report. It now counts as a backer's. So a bad block has five lying backers, and
more if the log stalls and replacements are drawn: a run of 30 validators had 13, which is over a third, and the
verdict was `inconclusive`. Five backers who are all silent now get 9 s before more are drawn.

## An overload that fed itself

`lattice sim chaos` broke P5 and never recovered from its 80 s outage: 1,030 good blocks rejected with the plain rules,
and 4,070 over six seeds at commit `a262e3a`. We expected the equivocators, but the disputes had no objection in them.
The backlog made honest checkers late, late checkers were replaced by more, and the extra work made the rest later.
Blocks aged into disputes, each of which asked for 600 more executions, and from then on nearly every block did.

We changed three things together:

- A checker that is answering other blocks gets three times the patience, and only overdue seats are made up for.
- A shard's next block is held back while undisputed blocks call for four seats per validator.
- A block is disputed for its age at 20 s only while fewer than four disputes are open, and otherwise at 35 s.

After that, `chaos` rejected no good block in any seed. Switching off any one (`K_BUSY=1`, `K_SEATS=100`,
`K_AGED=1000`) did not bring the collapse back, so in the simulator none is needed alone. We kept all three, since a
real log also slows down under load and the ideal one does not.

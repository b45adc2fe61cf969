# A ledger that judges evidence and schedules nothing

Date: 2027-01-06 · Kind: decision · Crate: ledger · Status: stands

## The problem

Protocol 2 rejected good blocks whenever lanes or the log fell behind, with nobody faulty: in 74 of 700 random scenarios, half of the blocks
on 4 s heights, and 171 to 229 of 1,200 on seven honest nodes with slow disks. Two rounds of mends (`queue.md`, `seat-forecasts.md`,
`two-walks.md`, `outages.md`) each closed one case and opened another. The mechanism was the same every time. The ledger was a scheduler, 2,100 hashed lines of
queue, forecasts and rounds. Its clocks rejected what it had not got to, and lateness drew more checkers, which made more lateness.

## Options

All were simulated on `626e7df`.

| Option | Good blocks rejected | Waits |
|---|---|---|
| Today's | 2,123 in 72 of 700 scenarios | 8 scenarios late |
| Take out only the clocks | 11 in 7 | 72 late. With stallers and uneven lanes, a collapse to 0.6 verdicts a second: the clocks were all that shed load |
| That, and five more mends (room that grows with the height, no lanes in the ledger, backing off rounds, three blocks a shard, trust in the probe) | 7 in 4 | 65 late, and 17 scenarios broke a promise that they had kept |
| No scheduler in the ledger: public orders, margins in a prefix, leaders' skip lists | None that P3 did not force, at 900 validators | None late inside the envelope, with the new lane |

The last won, and it is also the one that deletes. What failed in its prototype:

- **Writing off all who are late.** Lateness fed itself until 600 honest validators were written off. So a list holds `f` at most.
- **Backing at `q` answers**, also with an age of 30 s. Liars answer first, so 100 validators got ten times the disputes. B4 waits for 12 s of silence instead.
- **A rejecting margin of 22.** One good block drew 41 liars in its first 60 positions and was refused. It is 33 (`one-order.md`).
- **A lateness score in the ledger** in place of named lists. It works if scored at the 30th approval (median wait 10 s against 8 s), but hashes a heuristic. With no lists at all, waits reach 134 s.

## What a review of the prototype found, and what was built

| Hole | Shown by | Rule |
|---|---|---|
| Liars forge a block's length under their own skip list, lanes correct their ratios by it, and 217 to 279 honest validators lose their stake | 8 of 8 runs | A length needs its agreeing approvals to have margin 20. The ledger works it out once (`length.rs`), for trims and lanes alike |
| Blocks stay open for good | 14 blocks in 11,000 seeds of 7 validators | Passes at any stage (B6), and B7 |
| Censors make up to 366 of 600 honest validators suspects | Stalling censors | C6 counts from the logging |
| An objection at 35 s gives a verdict at 70 s | 31 validators | D2 |
| The drawn liars only support at 1.395 s, and any three others vouch: 2.4 to 3.6 disputes for a stake, against 0.6 to 1.0 | Runaway floods | Backers are the vouchers inside the prefix |
| The benched were skipped without weight, though a storm benched 21 honest openers | Argued | Only the slashed are moved, and at most `f` |
| Orders are free tries | Argued: up to 1% a day | `one-order.md` |

## Choices made while building it

- **The slashed come last, instead of being skipped.** It has the same effect and needs no code in any walk, in the sample or in the planner. They cannot finish a margin from there:
  by then the honest who were not skipped have cost at least as much.
- **An objection that cannot open a dispute stands for a pass.** Checkers may now start before the backing. One that finds the block invalid sends nothing but its
  objection, so without this an honestly refused block would never reach its margin. Counting it as a report was the wrong guess: a benched liar could then leave an
  unslashed objection on an accepted block, against P3.
- **Approvals from outside the sample become witnesses' when a dispute opens.** Anyone may approve, so 300 liars could otherwise be the opener's "fellow checkers" and bench it.
  The prototype passed the sample to `sanctions`; with the role in the verdict, a page can retell the benching from the verdict alone.
- **More than `f` who cannot run a block reject it, like their margin.** Such a dispute cannot reach a quorum. It first benched no one, but 297 liars' passes and 4 honest validators without the data then freed
  backers whom 596 reports contradicted. Now only the opener is spared, also where the window ends and passes made up the missing quorum.
- **Not mended: a valid block whose data between `n`/6 and `f` honest validators lack, while a third is silent,** has neither margin, and waits for B7 (which liars can put off by answering one by one). I tried "a quorum has answered and then 12 s of silence",
  as in B4. But the ledger cannot tell that state from lying passes beside slow honest lanes, and among four validators one slow lane would get a good block rejected. Only that producer's shard loses a place.
- **The unheard are awaited for 3 × `depth`, not 12 s from the opening.** An idle validator is unheard too, so silence alone cannot mean death: at 900 validators 2% have had no
  duty in 12 s, and in a quiet network all. But a slow idle machine reports within 2.24 × `depth` and two heights.
- **The dead can save a block until it is 28 s old.** The first version waited to the window's end. On 4.5 s heights that verdict was final 11 s after the deadline, and missed P5 (fault seed 307813).
  So did 40 s, where a failed term made the logging take 14 s. Not waiting at all would let three censoring terms in a row pass honest validators off as dead.
- **Under 66 validators, an approval just over `back_limit` does not help to refuse.** In 2 of 64 fault seeds, three of four honest machines put a 0.8 s block at 1.002 to 1.07 s, and their majority refused it before the fourth could vouch.
- **In a small network a length needs margin `f + 1` at most.** With the margin equal to the accepting one, a machine that is over 1.5× off spoiled every length that it took part in, and so never learned its trim.
- **A refused block holds its place for 5 s.** That one clock replaces debts, credit, hasty and modest shards.

The cost: with a quarter lying far off, only 15 of 300 blocks got a length in a network of 30, where every block taught before. Trims then settle slowly, and the liars' unsettled trims moved the honest ones by 3% meanwhile.

I first took that 3% for slow learning, and gave the test of it more reporters. The review showed that it was the start of a runaway: liars who approved at 2.99 s dragged the centre of all trims, and 676 of 6,000 good blocks were
refused among 12 validators. A report over 2× off now teaches nothing, and the test is back as it was. `protocol-3-review.md` has the other findings.

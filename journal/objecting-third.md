# A third that objects to good blocks, and helps with no dispute

Date: 2027-01-09 · Kind: decision · Crate: ledger · Status: stands

**Found by** sweeps of `silent-objectors`, and [left open](windows-in-a-queue.md) since protocol 4.
**How it showed.** 235 of its 299 disputed blocks were late, by up to 170 s. Figures are simulated, at 900 validators.

## What the verdict waits for

For the last few of 600 reports. Each can change the verdict: with 599 the objector is not slashed, and P3 rejects the block.
Beside 299 who withhold, all but one of the honest must run every disputed block.

| | |
|---|---|
| One dispute on the second slowest lane | 0.37 s × 2.24 = 0.83 s |
| One for each objector | 299 × 0.83 = 248 s |
| They open within | 299 ÷ 6.7 blocks a second = 45 s |
| So the last waits at least | 203 s |

No plan changes that sum, and each objector already had only one dispute. One of four things had to give.

| Option | Verdict |
|---|---|
| Reject at the minute | About 175 good blocks lost. P7 comes before P5 |
| Slow lanes sign what the quick have found | A report would no longer rest on a run. Not built |
| No dispute opens while the lanes are full | It would end every such lateness, but a checker that does its work would lose its right to a dispute. Not built |
| **No dispute for an objector who sits out a flood of them** | Kept. It depends on the objector's own conduct |

## The rule

D1 has it. A denied objection is a vote, like one from the bench, and the block still needs B5's margin or its tie.
Lanes sign no plain objection, and bad blocks are untouched.

One seed each. Cells are the longest wait, and in brackets the objectors slashed. *Heavy* has blocks of 0.8 s, and *slow* heights of 2 s.
All rows but the first two have [the planner's first mend](planning-beside-withholders.md).

| A flood is so much work a lane | Usual | Heavy | Slow |
|---|---|---|---|
| Before | 230 s (299) | | |
| 14 s, and the old planner | Over 100 s | | |
| No limit | 189 s (299) | | |
| 14 s, or for the last two 10 s; a denied objector is benched | 35 s (**77**) | 275 s | 238 s |
| The same without the bench | 35 s (299) | 191 s | 155 s |
| 14 s, falling to 3 s as the oldest block nears 30 s | | 75 s | 60 s |
| **10 s, falling to two disputes as it nears 24 s,** and the whole planner | 27 s (299) | 52 s, two seeds | 45 s, two seeds |

The bench lost. It spares an objector the dispute that would slash it, and ends no attack, since a careful third stays just under the limit.

**Wrong guesses.** I expected the limit alone to do: 22 disputes are 20 s of work. They took 60 s and more, since the planner went on counting on the silent.
And a fixed limit is too high wherever undisputed blocks nearly fill the lanes, so it has to shrink with the time left.

## Cost

- A withholder's false objection in a flood costs it no stake. It is counted as outvoted (N7). One that keeps objecting is slashed in its turn, about one a second.
- The rule cannot tell a withholder from other software that has just begun to report. Its first report ends the doubt.
- In [a sudden flood](sudden-flood.md) a checker that does its work can lose its dispute after all.
- One more number for each validator in the hashed state.

## What stays late

A third that objects **and reports** keeps all its disputes, and one report in a flood is enough for that: a slow machine can show no more.
With every lane at work, 299 disputes of 600 runs take 66 s at 0.37 s a run, and 143 s at 0.8 s. Less the 45 s in which they open, the first keeps the minute and the second cannot.
`known_issue_the_longest_good_blocks_keep_their_minute_if_a_third_objects_and_reports` shows it, with a bound of 120 s.
A third that sends one report each and withholds the rest brings the 203 s back. No scenario can express that, so it was not run.
`known_issue_a_flood_denies_a_dispute_to_an_objector_who_reports_once…` shows the ledger's part.

`objectors-2000` is of this kind. Its 666 disputes of 1,340 runs are 149 s of all lanes, and open within about 105 s. The lanes took 161 s for them and the other blocks, so it runs at 94% of their limit.
It was still late on 1 of 8 seeds, at 63.8 s, though its p99 was 54 s. Disputes went in the order of their opening, so a block whose class had taken 10 s longer lost them for good.
They now go by their blocks' ages. The three worst seeds went from 63.8, 57.2 and 57.0 s to 53.6, 52.9 and 52.6 (`the_dispute_of_the_block_with_less_time_left…`).

**Tests.** `the_blocks_that_a_third_disputes_and_then_ignores_keep_their_minute`, which was the known issue, and the one after it. In the ledger, `only_a_flood_denies_a_dispute…` and the three after it.

## The rule is gone

A reviewer found that it contradicts the design: a checker's staked objection opens a dispute, however busy the network is.
It gave [a wrong answer](sudden-flood.md) to gain time, and one report from each liar evaded it. `withholding.rs`, its wait and its hashed field are deleted.
The sections above describe the rule as it was.

**The least possible wait.** A dispute can do without one of the 601 honest lanes. So the `k` slowest must share 299 × (`k` − 1) runs.
With speeds spread evenly over a factor of five on a log scale, that is hardest at `k` = 27: 0.77 s a dispute, or 230 s. The last block came at 45 s, so some block waits 185 s.
Seeds 34 to 36 take 205, 195 and 198 s, with all 299 objectors slashed, no good block rejected, and an undisputed p99 of 5.5 s. So a perfect plan would gain a tenth, where two-thirds are needed.

| Way to keep both the dispute and the minute | Why it fails. None was built |
|---|---|
| Bench an objector when its dispute opens, or draw it for no block meanwhile | It already gets only one dispute until its verdict benches it. The sum has one for each liar |
| Open none for an unstaked objection | That is the rule already. These are staked |
| Draw as checkers only those who keep up with disputes | The deleted rule under another name. It also drops the slowest honest machines from samples, which raises the liars' share |
| End a dispute once no report can change it | It does. The 600th report turns a rejection into an acceptance |
| Refute sooner | An objection is refuted only by an upper end, and so by a whole run. A head start gains the 2 s before the class, once |
| Another order of work | The sum does not depend on it. Newest first would make fewer blocks late, but the oldest would lose their windows and be rejected |
| Hold new blocks at the door | Their wait there counts, and the slowest lanes already run little else |
| Let slow lanes sign without a run | A dispute would then add nothing to the sample, and the requirements have every validator run the block |

**Cost.** `silent-objectors` is late again: 205 s where it was 26 s, [207 s](readings-in-a-full-log.md) on heights of 2 s, and 533 s with blocks of 0.8 s. The attack costs each of the third a tenth of its stake, and an hour on the bench.

**Tests.** `each_of_a_third_that_objects_at_one_moment_gets_its_dispute` and the one after it. The scenario's two tests are expected to fail again, and first assert
right verdicts, every slash and a bound on the wait.

Disputes go by their blocks' ages again, which [had been undone](backers-far-down.md#undone). Seeds 6000 to 6007 of `objectors-2000` take 48.5 to 57.4 s.
Without that order and the other mends of the planner, the first four took 48.9 to 56.7 s, so those show no clear gain.

# One band for each block

Date: 2027-01-08 · Kind: decision · Crate: ledger · Status: stands

## The problem

An honest machine must never be slashed. Up to 0.4.0 that was a matter of odds: a lane decided when to stake by about a hundred
thresholds, with timers that lowered the evidence it needed. Most of the README's thirteen wrong-answer rows came from there, and each
patch made lanes wait longer. On 900 processes the disputed p99 had doubled, from 18 to 35 s.

A slash takes `q` reports that refute one. If the ledger admits honest reports only inside one range, no wider than `slash_factor`, none
of those `q` can be honest. That moves the promise from the lanes' judgement to an admission rule.

## The designs

| Design | Result |
|---|---|
| Lanes correct plain reports toward a band that they have seen | Slashes the honest. Lanes act on proposed batches, so a leader shows a low band and replays the report under the true one |
| A *pledge*: one entry that votes, and becomes a report if it lies in the band | The prototype. No honest slash in 9,513 runs. But a pledge needs its own namespace, which released verifiers cannot check, and an accepted block could hold an unslashed signed objection |
| Raise `floor` to 0.64 s, so that the short band is a constant | No median and almost no corrections. But most blocks' estimates would never be compared. Not built |
| **Readings, and reports with a mark** | Chosen. A dispute's first 35 or so validators send two entries, and the rest one |

The mark is bit 31 of `probe_ns`. A verdict's `extension` was the other place for it, but 0.4.0's `verify` stops recomputing a verdict that has one.
So a verdict's layout is exactly 0.4.0's, and an undisputed one still carries no reports. Who backed and checked it is in the block's progress, as before.

## Where the rules left the first design

The design came with a model that checks every schedule for up to ten validators, and plays 104,000 random ones for up to 900. It was changed
to match the first five rows, apart from skip lists, which it lacks. It still finds no honest slash, no wrong class within `f`, no false objection that wins and no true plain report that is slashed.
Its slowest split blocks still take up to 66 s: a tie, and then a whole window.

| First design | Now | Why |
|---|---|---|
| *Against* needs margin 33 in the plain walk | B5's margin, in any walk | With a third down and listed, a bad block takes 41 runs in place of about 100. The bound is the one for acceptance, so a good block's chance of refusal also falls, from 10^−4 to 5 × 10^−5 a day |
| B5's margin, which is 2 of 4 | At least `f + 2`, up to 7 | Otherwise a liar and one quick processor accept an overlong block. 0.4.0's lanes asked for that much company |
| The band is centred on the median, and ends at `overrun` at the latest | It ends under `overrun` ÷ `slash_factor` whenever it can | A third that reads 1.5 s on a noisy 0.8 s block could lift the band until honest reports no longer refute an objection. The prototype always capped it, which can slash a true plain report of a 2 s block. So the cap holds only with a margin inside, or if the median stays inside |
| Over `f` votes against discredit a dispute | A bad class does, or over `f` who do not approve | A third votes against for free. One honest reading of 1.41 s would then cost a good block its renewed window, and under load reject it |
| A band without a margin waits for `2f + 1` readings | Or for `q`, if over `f` of them lie inside it | The fault simulation found this. Of six with two down, only four readings exist, so no band came, and `no-quorum` took 68 to 72 s. Plain `q` would not do: two liars could be the median |
| E3's range of ratios applies to every report | Not to guarded ones | The band bounds the estimate already. A processor that is 20 times off could not correct, and a bare quorum lost its good block |
| Without `q` votes a block waits five minutes | It is bad once over `f` are against and the rest are unheard for 28 s | Of ten, with four mute and two lying backers, there was no class, so no dispute and no `no-quorum` |
| `unavailable` benches no one | It benches backers if over `f` ran the block and are against | An old test caught this: 297 liars and four starved machines passed late, and freed backers whom 596 had refuted |

A lane that restarts restates its logged reading. A newcomer would so have signed its leaver's reading as its own, so a change of seat now drops the leaver's votes.

## What running it showed

| Found by | Fault | Change, and its gain alone |
|---|---|---|
| A command-line test | Of four, a lone liar vouched for ten invalid blocks and was never slashed. It had to be first in the order, and a doubted shard's blocks could not be backed at all | Once `q` have voted, a plain vouch anywhere backs a bad block: most have run it already. `small` on 7 validators has 592 of its 600 disputes, against 526. At 900 no quorum votes, so a flood causes no more storms |
| `silent-objectors` on 300 validators with `misfits` 0.1 | Processors that take over 3 s on a good block abstained, so a withholding third left no quorum: 34 of 99 disputed good blocks were rejected | Where the votes for the block have a margin, they run on and correct: 0 rejected. Asking for that margin inside the band still lost good blocks in three drawn attacks, where half of all had fixed it first. The first idea was to let them once a majority had approved. That opens a way to accept a 4 s block on very noisy machines, and a margin does not |
| `lab.upgrade --pace` | Lanes signed no guarded report until a new header was final. The hold after a restart delays that by 30 s while log time runs, so open disputes ran out and good blocks were rejected | A notarized header will do |
| The fault simulation, 13 late seeds | Small networks with a bare quorum paid each 12 s wait in full | Half of all validators fix a band at once, and no wait is for those unheard for 28 s: 8 seeds. A late dispute that the living cannot win ends when due: seed 213. |
| The fault simulation, 4 late seeds of 800 | In each, all who were up had reported, and the dispute waited for the others | The dead can save a block until it is 24 s old, not 28 s, since the hold after a restart takes 30 s of the minute: seeds 218 and 228, from 61 s. No grace for the long unheard on an old block: seed 614, from 63 s. Seed 295 has 4 s heights and took 69.7 s. Renewing a dispute with a quorum only for lanes that owe it made that 60.7 s, and taking two heights off the wait for a rescue made it pass |

These were all tuned on the seeds that they mend. Each gives up a little of the wait for a validator that is already missing, and no promise covers that one.
Two tries at seed 295 gained nothing, since they guessed at what had renewed its dispute; printing its state showed it at once.
Ending every such hopeless dispute when it is due was a wrong turn, which an older test caught: in a queue, one lane's long silence would have rejected all waiting blocks at once. Only those that were never renewed end so.

## A window that censors can fill

With 40 validators, heights of 4 s and a third that censors and withholds, a good block was rejected in 6 of 100 runs. The planner counted on liars who had voted against the block; mending that left 2.
A trace of those showed eleven heights in a row with no honest entry. A term then lasts 6 s of log time, so a window holds six leaders, and all are liars once in 729 times. On brisk heights it holds twelve or more.

| Option | Result |
|---|---|
| Every window lasts 12 terms | Closes it against any censor. But a dispute whose missing report is withheld would take 72 s on such heights, where 0.4.0 keeps the minute. Not built |
| **It lasts 12 terms while at most `f` validators are heard** | Chosen. On 1,200 new seeds, runs that lose a good block fall from 9 to 0, and late runs rise from 5 to 8 |

Censors who log other entries of the honest, and leave out only the reports, still win at those odds. Their log is that of a withholding validator. 0.4.0's window was the same, though that was not run.

## Open blocks at the upgrade

Protocol 4's reports are plain, and its honest lanes signed them. Turning them into readings would protect those, but would also free that protocol's liars, and anyone
could log the signed reports again. So they stay reports, and are the block's first votes. They have the protection of any true plain report: the band reaches the honest readings, so no correction leaves their range.
An inherited dispute has no class yet. It counts as contested, so over `f` votes make it short, and no 12 s tie has to fit into its window.

## The property test

`guard.rs` grows a tree of logs from one pool of entries: 1,500 seeds of 60 heights, 4 to 16 validators, and up to `q − 1` liars. It takes a second.
About 5,400 disputes are judged in a short band, 140 in a bad one, and 2,100 under rules that have since changed. Liars are slashed in 3,600.

| The ledger, changed by hand | Verdicts that slash the honest |
|---|---|
| Unchanged | 0 |
| Guarded reports count outside the band | 638 |
| They count before there is a band | 230 |
| A dispute is judged under the present rules | 46 |
| The band is 2% too wide | 34 |
| The band may move | 4 |

A second test plays a fifth of the seeds with the mark left off, and demands honest slashes. It gets 128.

# Fourth review of changed checks

Date: 2027-01-07 · Kind: review · Crate: ci · Status: stands

A reviewer (a model that wrote none of the code) read every existing test, audit and CI script that changed in `d287ead..2a7074d`, where [the third review](third-review-of-changed-checks.md) ended.
It built nothing. It ran six fault seeds and one case on real nodes, with release builds of `2a7074d`. No fault test had its seed, workload or time limit eased, except as listed here.

## Looser without need

| Check | What was lost | What to restore |
|---|---|---|
| `a_link_that_drops_only_full_datagrams…` | Its limit for later rounds went from 5 to 10 s after a failing run, before its first commit. No promise names either figure. But only the chain needed more, at 5.4 s, and the other five shapes take 0.1 s | 5 s for those five. Why the chain takes longer is [not traced](narrow-links.md) |

## Looser by design

| Check | Change | Judgement |
|---|---|---|
| `fault-seeds`, seed 214 | It passed on `86d7852`, and is now expected to be late, at 63 s | **A regression, and an open bug.** It stayed because the same mends brought seeds 614, 10000067 and 10000085 within the minute. Its plan and limit are the same, and the README names it |
| `fault-seeds`, seed 10000119 | Expected to be late, then to pass, then to be late again, at 62 s | As on `86d7852`, and an open bug. Its pass had been luck, by 0.3 s |

A seed on that list must still fail, and for lateness alone, which is checked last. But any wait under 180 s will do, so a worse delay there would go unseen. Seed 10000023 takes 65 s.

## The audit's excuse for a bad block (`8ad2f7c`)

Stricter, as asked. The fault simulation and the simulator record the reports of each bad block that is accepted. B5's case is excused only if all are lies, from over `f` distinct validators, which is beyond P7's budget.
A run of real processes records none, and so never has that excuse. The new test gives a breach with `f` false approvals, none with `f + 1`, and one again once an honest approval joins them. It has no case under 12 s.
Seeds 107 and 10002319 pass.

**An older excuse has the same fault,** in both audits. Where `backers + checkers` is under 22, any undisputed acceptance passes once `checkers` validators would cover for the block. They need not have reported, and an honest approval does not void it.
The fault simulation has `1 + n/4` checkers, which is at most `f` at 6, 7, 9, 12 and 16 validators. So a third of equivocators there can hide an honest lane's approval of an invalid block. The recorded reports could rule that out.

`docs/promises.md` still described the excuse that `8ad2f7c` removed, and left out that the block must be undisputed. It also asked for `q` honest reports beside a slashed backer, which the audit does not. It now follows both audits' code.

## What the third review asked for

| Request | Judgement |
|---|---|
| Narrow `needs_no_margin` | Done, as above |
| Test a lone old record beside its journal | Done, but the test writes the old vote in today's format and not in 0.2.0's. So the reviewer ran 0.2.0 itself, wrote two of its records back in place, and upgraded beside a laggard. All three waited, and without that step they served the verdict |
| Assert acceptances in `margins.rs` | Done: both cases |
| B5 in the Python audit only from protocol 4 | Done, with a case of protocol 3 |
| Jump only for `Claim::Trusted` | Done |
| A known issue for an approval that is not yet logged | Done, with its row in the README |
| Five voices bring no objection | Done, for a minute |
| A stuck lane: acceptances first | Done |
| Three known issues that any output satisfied | Done. Each watches for a minute, and fails only on a report that the true time could get slashed |
| A wiped node must also join | Done |
| The README's figure for a minute's backlog | Done |

## As strict

| Check | Judgement |
|---|---|
| `encodings.rs` | A new digest for one more value of `Standing`. Version 3 is in no release, since 0.3.0 has version 2 |
| `cluster.rs` in the node's tests | It counts the courier's datagrams, and can seek a seat on an old disk. No assertion changed |
| `tests/cli/rejoining.rs` | The lone journal's assertions moved to a function, unchanged |

The other changes add tests. Each of the four new known issues asserts the right outcome, and expects the message of that assertion alone.

## Not traced

On a build that was not kept, seed 10000112 [tripped an assertion](idle-after-an-outage.md#what-stays-late) in `World::heal`, on which machines are up after the healing. CI runs that seed, so another trace could bring it back.

# Liars who went free, and which of them must

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**Found by** a model's reading of the manual's limits against the promise to punish liars. The small `depth` came from `drawn_rules.rs`.

A slash needs `q` reports that contradict the liar (P1), and the liar's own report in the same verdict. For each case we asked whether the rule could have had both.

| Case | Could the rule slash? | Now |
|---|---|---|
| A false objection before the backing | Yes | Slashed |
| Lying backers on a quiet network with a small `depth` | Yes | Slashed |
| A false objection from the bench | Only by giving up P5 and P7 | Free |
| A lying witness whose report is not logged before the verdict | No | Free |
| Any liar while exactly `q` are up | No | Benched |

## Before the backing

An objection that came early counted as a pass, and "could be sent again". A liar does not send it again. The ledger now keeps it with the block and takes it up at the backing, as if it had been sent then.
Its author cannot slip in an approval first. If the seat changes hands meanwhile the objection is dropped, or the newcomer would pay for it.

Counting it at once would have put objections into the reports of refused blocks, and let one validator tie up several blocks before its first dispute opened.

Tests: `a_false_objection_that_comes_before_the_backing_is_slashed`, `early_objections_open_one_dispute_for_each_objector` and `a_newcomer_does_not_answer_for_the_leavers_early_objection`.
The cost is a field in each open block, in protocol 4. Such a lie now also costs the network a dispute.

## A small `depth`

An idle validator is unheard, so a dispute takes all for alive until it is three times `depth` old. With a `depth` of half a second that is less than it takes to hear of the dispute and get a report logged.
The dispute then closed on exactly `q` reports, which slash no one. That time is now at least 7.5 s, the default's. `every_lying_backer_is_punished_under_any_rules` had 30 failures in 300 sets of rules, and this left two.

Both had a `depth` of 12 s. The fast lanes and four lying backers made up the quorum, and the 12 s that a dispute then waits for a slash were under half of a slow lane's run. It now also waits while it is young.

## From the bench

P1 leaves one way to slash an objector: a dispute. So the question is whether the benched may open one.

- At any rate, they could dispute every block for ever, since a tenth of what is left soon costs nothing. That is 400 disputes a minute of 600 runs of 0.37 s, or 1,480 lanes' work for 900 lanes.
- At a limited rate, or only on an idle network, a liar objects while the limit is used up, and goes free as before.
- Either way, a dispute can reject a good block within the fault budget: beside a silent third, one honest reading of 1.5 s spares an objection at `overrun`. P7 allows a liar that once, before it is benched.

A verdict's rightness and its minute come before punishment, so we left it. The objection is refused, delays nothing, and is in no verdict. Those who were slashed come last in every order, so they are nobody's checkers.
The test is `known_issue_a_false_objection_from_the_bench_is_slashed`.

## A witness under load

R3 slashes every witness in the verdict who is beyond the bounds, at any load. One goes free only if its report was not logged by then, and so had no effect.
A liar chooses when to send, so no finite wait catches it. On an idle network a lone dispute already waits a second for stragglers, which [catches 99%](stragglers.md) of those who report when they are done.

## With a third down

With exactly `q` reports, `low` and `high` are the extremes, so R3 excludes no one. P1 leaves no other rule: the liar may be within the factor of all who are missing.
Version 0.2.0 slashed more in `third-down` (418 of 690, against 376) only because it kept disputes open until the dead came back, which nothing in the log foretells. A validator that is heard again before the verdict is still waited for.

# A validator that came back after `trust` halted the log

Date: 2027-01-07 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), 4 times of 5.

**How it showed.** Three of four were restored and trusted while the fourth was down, and made new verdicts. The fourth came back with a handover of the history that they had lost, and they followed it into an era that was not theirs.
Without a handover, a node that had not yet settled the first new verdict installed the lost history's snapshot. No node replaced a verdict that it had served.

**Cause.** Both histories have the same keys, so the lost one's certificates are valid, and its views are higher. A header names only its parent and old batches are pruned, so a node cannot tell that from having fallen behind.

| Option | Why not, or why |
|---|---|
| Raise a count, like [the one that was undone](left-out-of-a-reset.md) | Trusted nodes would be deaf to the very node that could still save the history. Raised later, it shuts out laggards |
| Refuse a handover that bears the node's own signature in a view that it has not reached | Up to `f` of the new quorum did not sign it, and follow it |
| Follow only what `2q − n` peers stand by, or what a fresh quorum does not deny | Of six, two strays look like two that are ahead. It needs a timeout for the handover that only one node holds, so any stall opens the door. And every ordinary laggard would pay |
| Follow only with a proof that the rival's verdicts extend the node's own | A lock without data has no proof and must still be obeyed. Nor does it stop the node that has not yet settled the new verdict |
| Commit to all ancestors in each header | Changes every proof and client, and nodes must keep every digest |
| Begin the new history in views above the old (chosen) | We had dismissed it, as doing nothing for handovers. But it turns "is this ahead?" into a contradiction that each node sees on its own disk |
| The same, with the view taken from the `trust` command's clock | Would outrank an earlier trust too. But peers cannot check the view, so one liar or wrong clock would use up all views at once |

**Fix.** A trusted node counts only once a quorum has nullified a view `2 × 10^8` above the newest batch. The count that was undone could be lost, and nothing proved it. This one is the view, which every certificate proves.
No message, record or proof changes, a network that never runs `trust` does as before, and a laggard follows the jump like any certificate.

Two things were needed beyond the jump. A handover is refused if the node knows a later batch of its era, which cannot happen within the budget. And the next era opens as far in as the last one ended:
our first sketch forgot that both histories may go on to a second era under the same keys, where the lost one would be ahead again.

A liar can ask for a jump, which is harmless but for using one of 25. We first let nodes agree after 10 s without a batch, which a lying third brings about within hours by failing its terms. They now agree only when no term ends either.

**Tests.** `a_handover_that_was_lost_by_trust_halts_nothing` and the others in `left_out.rs`; `a_trusted_node_counts_only_once_the_log_has_jumped`; `a_liar_gets_no_vote_for_a_jump_while_a_quorum_ends_terms`.

**Cost.** One more round of votes before the first trusted node counts. A validator that returns after the first new batch no longer rescues its longer history, as it sometimes did while there was no new verdict.

## What is left

| Case | Why | Test |
|---|---|---|
| The lost history has itself jumped since the backups: they were trusted before, or a liar used an outage. Or it is over `10^8` views long, or all 25 jumps are used. Or the backups' last batch ends an era, so that the next one opens without the lead | Nothing that is up knows how far it got | `known_issue_a_second_trust_of_the_same_backups…`, `known_issue_backups_of_an_eras_last_batch…` |
| A wiped node, or one that missed the jump, gets the lost handover before it hears of the trusted history | It knows nothing to set against it. It is then a stray too, and must be reset while the other is off | `known_issue_a_wiped_node_that_meets_a_lost_handover_first…` |
| A running node's record certifies a batch that no one holds. A tester (a model that wrote none of the code) found it, 2 times of 2 | The others learn that certificate, and keep it. To pass it over, a trusted node would have to ignore a later certificate, which is the fix that was undone. `status` and the guide now give the way out | `known_issue_trust_ends_the_wait_beside_a_record…` |

Only a new genesis rules out the first two.

### A second attempt at the wiped node

The trusted are a quorum, so strays are at most `f`. We therefore let a node that knows no batch take handovers only once `f + 1` peers claim to know as many. The wiped node then kept out of the lost history, and 53 of 54 nearby tests passed.

It was not kept. A ring of one-way links halted (`a_handover_goes_round_a_ring…`), since each node there hears one peer. A node that needs the early handovers to learn where its peers have moved would wait for ever too.
And by argument it can cost a verdict: a wiped node that alone hears the one validator that knows better now follows it, and so denies the trusted their quorum. With the rule it would complete that quorum.

The attempt also showed that the test could never have passed. Its two trusted nodes have been stopped, and by design need `trust` again beside a wiped one. It now gives them that.

### Why a second `trust` cannot outrank the first

The same backups give the same bytes, and the nodes hear no one who saw the first history. So any jump that they work out is the same one, and a random jump wins only half the time. What is left is a clock or a number from the operator, which no peer can check.

## Sweeps

Seeds 10,001,530 to 10,002,701 ran on three builds with the jump, and over 230 of them played `trust`. None forked, lost a verdict or halted. Eight were late.
Seed 10001954 refused a good block, and 10002319 accepted an invalid one beside two liars among four. Both pass on later builds, whose traces differ.
No plan keeps a validator away until after `trust`, so only the written tests and real processes have met a lost history.

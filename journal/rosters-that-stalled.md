# Rosters that stalled in silence

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** two testers and a reviewer (models that wrote none of the code). In each case the status said only `pending`, or ignored the whole file.

1. Three of four nodes followed a roster, and each had an unrelated motion open. A deposit was never proposed, and could have waited 30 days.
2. Four elected operators had not started. Their motions took up all four authors, so a running newcomer, a deposit and a producer's key waited 636 s.
3. One elected operator with used or invalid keys stopped the whole election.

The first two have one cause: a seat had one open motion, and its node proposed nothing while it had any.

## Beside a motion by hand

| Option | Judgement |
|---|---|
| Pass the turn to a free author | No help if all are busy, as in the first case, or while most signal a switch of release |
| Drop the operator's motion, and propose it again afterwards | It loses its approvals and its id, and a crash between the two loses it |
| A second place for a motion that states its expiry | Chosen. No command makes such a motion, and a roster makes no other |

This changes the hashed ledger of protocol 6, and doubles the most motions that it can hold. A proposal may still name its author's motion of the other kind, as clients of 0.5.0 do.

## Beside absent newcomers

A motion that has had its quorum for 64 heights, and is still held up, now makes way when its author's turn brings another part.
The dropped newcomer is proposed again later, so motions come and go for as long as the absent outnumber the authors. Parts are drawn anew in each turn, or the same absent ones would always be first.

## Bad keys

The first design refused the file, since an old election's file also lists keys that have lost their seat, and skipping those would vote their successors out.
Such an entry now counts as a newcomer who never arrives: one leaver stays for it, and the rest goes ahead. The price is that a quorum of old files can now undo a later growth or a producer's key, as it already could if no one had left.
A key or an address that is listed twice still refuses the file, since nothing says whose it is.

The status has `roster.obstacles`, and warns of them: such entries, newcomers who do not answer, the ledger's obstacles, and its refusal of the node's last motion.

## A flood of bad blocks

Such a flood once put off a vacating for minutes. Nothing here changes that, and the run was not repeated. In the ledger alone, with an invalid block each second and five always open, a vacating misses one handover and takes the next, since its leaver can bind itself to no further block.
My first version of that test failed: there only two validators ever reported, and the vacating was still put off after 60 s. I did not trace that. The likely cause is that the older blocks stay open.

## Tests

In `src/roster/tests.rs`: `motions_by_hand_hold_up_no_roster_and_stay_open`, `more_absent_newcomers_than_authors_hold_up_nothing_else_and_are_named` and `an_operator_with_bad_keys_is_named_and_keeps_only_one_leaver_in`.
The display of a refusal has no test.
The testers' two cases failed just before the fix. With it the first deposit was in force at height 67, and in the second case the seat took 28 s, and the deposit and the key 57 s.

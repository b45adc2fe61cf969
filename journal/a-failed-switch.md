# Can a failed switch be harmless?

Date: 2027-01-09 · Kind: decision · Crate: cli · Status: replaced

**Found by** a tester and a reviewer (models that wrote none of the code). A switch has its handover 16 to 80 heights after it passes. If a ready node of four died in that time, or its operator went back, the other two took their files over for good, and the log halted.

## What cannot be done

A node that has signed under the new release cannot go back by itself. The old release cannot read that vote, and the node cannot know that no quorum formed with it: silence may be a partition, behind which a height is final.
It would then vote a second time for that height, and could replace a verdict. So each node has a point of no return, and no exchange of messages makes all pass it or none.

The handover need not be that point, though. The old release goes on past it, and a node that has stopped its child and signed nothing is only a node that was down.

| Option | Judgement |
|---|---|
| Run the new release, and restore a copy of the record if no height comes | Unsafe, as above |
| Confirm by fresh signals in the old log after the handover | A height takes one motion, and a switch lapses after 64 |
| Stop the child, hear a quorum do the same, and only then take the files | Chosen |

In this *muster* each node sends to every seat of the new era from its own port. It counts those that muster too, and those that already run the new release. Without a quorum in 10 s it starts its child again.
The datagrams are not authenticated, and their sources are not checked, since a host with several addresses would then never switch. A forger gains only what always happened before: a switch that a quorum has signed goes ahead.

If some heard a quorum and others did not, the others follow as soon as [over a third run the new release](upgrades-by-both-ways.md). They follow fewer only once their restarted child has had 45 s without a height.
Following at once would let one early upgrader undo every fallback, since a child makes no height during its cold start. The same rule ends a split at the edge of a lapse, so the margin of 16 heights no longer carries that alone.

A node now looks for an old quorum before it believes a switch in its own folder, which may be one that failed.

## Runs

Four nodes of the real 0.5.0, one run each (`python -m lab.switching.mishaps`). The figure is a block's longest wait.

| After the switch has passed | Before | Now |
|---|---|---|
| A ready node dies | None in 120 s | 44.0 s, and they switch when it returns |
| Its operator goes back | None in 120 s | 12.0 s |

Of the 44 s, about 33 are the old release's cold start. The drill among seven, whose switch succeeds, gave 7.7 s from 0.5.0 and 7.9 s from 0.4.0. Nothing was run among 900.

The rules for following and for a start have since given way to [one rule](one-rule-for-the-release.md).

## Why liars can still halt a switch

Of four seats, A and B are honest and ready, C has only the old program, and D is ready. Three of four must be enough to switch, or one idle operator could block every upgrade.

| Run | D | Then |
|---|---|---|
| X | Is honest. A, B and D make a height of the new protocol final, and a client is shown its verdict. D crashes | C cannot read that height. If A and B joined C on the old release, they would replace the verdict |
| Y | Lies. It does just the same, and falls silent | The same bytes reach A, B and C, and the same verdict has been served |

So in Y three honest nodes are up and must wait until C is upgraded, whatever the rule. The status of each says so.

I looked for a way back in the narrower case in which D never votes. It exists: a final batch has a lock at a quorum, so a quorum that swears to have none may return. That needs a signed exchange and a writer for the old record.
It would gain nothing against a liar, who need only vote once more, so it was not built. The only rule that closes Y is to switch once every seat is ready.

`known_issue_a_liar_cannot_lead_too_few_into_a_switch` keeps the case. Nodes of which none reaches a quorum directly never muster, and must upgrade by a plain restart.

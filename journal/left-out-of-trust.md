# A validator that comes back after `trust` can halt the log

**Found by** a tester (a model that wrote none of the code), 4 times of 5. **Open.**

**How it showed.** Three of four were restored and trusted while the fourth was down, and made new verdicts. The fourth came back with a handover of the history that they had lost, and they followed it into an era that was not theirs.
Without a handover, a node that had not yet settled the first new verdict installed the lost history's snapshot. No node replaced a verdict that it had served.

**Cause.** That of [a reset](left-out-of-a-reset.md): the lost history's certificates are still valid.

| Option, none built | Why not, or why |
|---|---|
| Let `trust` raise a count of resets, like the one that was undone | Trusted nodes would be deaf to the very node that could still save the history, and to the rest of their own quorum |
| Raise it once the trusted history has grown | Most often nothing was lost. A laggard that comes back then has a lower count, and cannot make up a quorum until it has followed one without it |
| Refuse a handover that bears the node's own signature in a view that it has not reached | Up to `f` of the new quorum did not sign it, and follow it |
| The second, but take votes and empty answers from a lower count, and refuse only certificates | The most promising. All of the quorum must raise their counts together though only one may be trusted, and no liar must be able to make some of them do so |

**Test.** `known_issue_a_handover_that_was_lost_by_trust_halts_nothing`. Until it is mended, the guide says to wipe such a node first.

# A node that had been away passed on blocks whose store was sound

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: replaced

**Found by** a tester (a model that wrote none of the code), on four real nodes with a backlog at a slow store.

| How it showed | Cause |
|---|---|
| Two nodes were paused for 32 s, one after the other. Each passed on 4 to 6 blocks as it woke, and one good block was rejected | A source's 30 s are log time. The node caught up on 32 s at once, and counted them all |
| All nodes were restarted at 34 s, and a fetch took 18 s. 5 of 6 good blocks were rejected | A validator that is asked late stops at 50 s, unless it knows that the store is slow. A restarted one looks like that, and knows nothing |

A node that was cut off from its peers, or that catches up after a restart, had the first fault too.

**Fix.** Log time counts only as far as real time bears it out, with a slack of 3 s and a tenth (`presence.rs`). After a start, or 12 s without a height, the next step does not count.
A node hurries no block that was logged before its latest absence.

| Option | Why not |
|---|---|
| Never hurry | Those who stand in for a dead third would reject a missing block after its minute |
| Cap each step of the log | A node may catch up height by height |
| Go by the real clock alone | An outage of the whole network, which may have cut the store off too, would count |

**Tests.** The three in `data/tests/absences.rs` sweep the moment and length of a restart, a pause and a cut. All failed without the fix. The tester's four cases, and one with cuts, then had no pass on any node.
The tests that wind the log forward under a real `Fetcher` now tell it that as much real time has passed.

**Cost.** A node that has been away gives a missing block its whole 30 s, which is up to 20 s more than a hurried one, and does not count the time that it missed. A pause of under 12 s can still count as the source's.
That can [make a rejection late](restoring-the-fourth-reviews-checks.md#nodes-that-start-after-the-block).

**Left.** The same tester found that a rotation drops a pass, after which the node fetches again. `known_issue_a_pass_that_a_rotation_drops…` bounds that at the node's end, with the duty taken away by the test.

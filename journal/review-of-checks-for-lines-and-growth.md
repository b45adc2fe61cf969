# Review of the checks that changed with lines, shards and followers

Date: 2027-01-08 · Kind: review · Crate: ci · Status: stands

A fault test may be replaced only by one as strict. A model that wrote none of the code read every change to an existing test, audit, fault plan and CI check
from commit `046531a7` on. It found them from the diff, and by comparing the names of all Rust tests before and after. The judgements come from reading: no test was run with a bug planted.
The same model then read the [canvass](canvass.md), and had earlier [tried the new work on real processes](#runs-on-real-processes).

## Looser without need

| Check | What it no longer caught | Outcome |
|---|---|---|
| The fault simulator's clients | "Shard retired" excused any block on any seed, so a ledger that refused a live shard would have passed | Mended. Only the shard that the plan retires is excused, though at any time of the run |
| Planner, `two_stand_in_for_a_seat…` | The number of stand-ins could be 0, 2, 4 or 6 too high | Mended. It is exact again |
| Link, two cases of the deleted `thin.rs` | Liars who admit a burst's front and deny its tail, and a line that is down during the burst. The new liars deny the whole train, which the code filters out | Mended. `trains.rs` has both |
| The ledger's wait for a first slash | Its end moved from 40 s to 32 s in the test, so some lying backers would have kept their stakes for a slightly shorter wait | The rule and the test were put back |
| Lying relays (a new test) | Its thin lines were swapped for loss after a failure that no one traced. No promise had broken, but no liar was shunned | Mended. Both set-ups run |
| The longest burst of pieces (a new test) | The bound rose from 1.25 to 1.56 MB at every size | Mended. It is higher only among four, who get whole proposals |

## Looser with need

| Check | Change | The need |
|---|---|---|
| Planner, `past_the_ceiling…` | A dispute goes without a crew among the first 24, where it was 20. The half with four lanes got stricter by as much | Disputes are shed later on purpose |
| Planner, the tests of a flooding shard's turn | They hold only once the lanes are full. One now asserts the other order too | Blocks otherwise run oldest first |
| `only_a_producer_can_submit` | A shard beyond the genesis file gives exit 3 without a node, where it gave 2 | Only a node knows of added shards. `resizing.rs` has the 2 |
| The checker's forged block | It names shard 1,024, and no longer the first unused one | A motion can add that one. The checker has lost the case at the edge |
| Rules with another number of shards | The ledger's tests have the case, and the verifier's do not | Only the ledger knows the coming number |
| Link, a line that is overloaded without a break (a new test) | The test starts the sounding itself | Serving history starts none any more. So nothing shows that such a line is found unprompted |
| The example `spread` (new) | Its bound on relays counts messages' bytes, and not the wire's | Soundings broke the bound. That cost is real, and this bound no longer sees it |

## The mechanism is gone

| Deleted | What stands in its place |
|---|---|
| The ledger's wait for 12 terms, its known issue, and the planner's hellos for it | Whole nodes beside censors, on 80 seeds, with no rejection allowed. Nothing forces eleven censors in a row any more; a unit test has the count of 12 |
| The link's gauge, its pacing over a round trip, and its search for short queues | `pacing.rs`, with six rates, loss and dead peers |
| The planner's two rules for who puts a dispute first | Two tests of the rule that replaced them |

## Stricter

- No fault seed is excused as late any more, and 64 seeds that change shards and stakes were added.
- A known issue of lateness no longer passes on a halt.
- A drawn attack's wrong verdict is excused only where over `f` lied or voted wrongly.
- Both audits follow stakes exactly and check that a verdict's shard was open. The fault simulator checks revisions and proofs of work.
- Two known issues became plain tests with the same assertions. The liars' tricks cover pieces too.

## As strict

- The power cut at an era's end now comes at the last finalize vote, since the old timing ends no era in a hold. The assertions stand, and the old plan is a test of its own.
- The signing record's tests have three copies for two, and the sizes to match.
- Two planted bugs moved with the lines that they edit. The page's test of bytes moved with its function.
- Two tests of joining expect `Listening` for `Doubtful`. Neither standing backs anyone.
- The browser's tests read amounts for percentages. Golden digests, vectors and the messages' digest were renewed for an unreleased protocol.
- The drills' relay drops datagrams from a node's fresh ports, which would otherwise pass its cuts. Tests of two links use no pacing.
- A fault run plays on for up to a minute while its first change is still scheduled, since a hold can now put that off. All checks go on meanwhile.
- The slow page's test picks a block that still needs votes. Its assertions stand.
- The check of switching kept its limits when each start became 33 s longer.
- The rest changed only in set-up, for new arguments and fields.

## The canvass

All four of these were found by reading, and mended. None was shown on whole nodes, and no liar in the fault simulator answers a canvass.

| Flaw | Effect |
|---|---|
| An answer counted as left out unless that very entry was in the batch, which takes one version from each author | One liar with two versions stopped 12 honest leaders at each height that gave a block up, and so used up the guard |
| The count of 12 began anew with each other set of blocks | With the first flaw, a lying leader every 12 terms could halt the log for good |
| A canvass that began a height early never asked again | It missed a lane that ended later, or a peer that was cut off just then |
| Every voter offered the same left-out answer | Twelve liars cost twelve terms |

Liars who show their answers only to voters can still cost a height some terms, up to 12 in all.

## Runs on real processes

Clients recorded all that they sent and got. The networks had 4 to 40 validators, and shared four cores.

| Find | Seen | Outcome |
|---|---|---|
| After nodes had strayed, a laggard looked like the witness. `genesis --continue` took its folder without `--accept-loss`, and served verdicts were replaced | 4 of 4 | Refused in 3 of 3 such runs. The operator must know which node was the witness; with its folder nothing was lost |
| It also took the folder of a witness that had lost its batches | 2 of 2 | Refused in 3 of 3. Those verdicts cannot be saved |
| A quorum went back to snapshots from before a switch. The old release could not read the witness, which was up all along, and replaced verdicts within 6 s | 3 of 3 | Asking peers for 3 s first missed a witness that was 12 s late. With 33 s, witnesses that were 12 and 25 s late stopped all. Only four nodes were tried, and the old program is still exposed if it runs alone |
| After a switch, a node with `--previous` that had lost its folder never started | 2 of 2 | Mended by the same change |
| In a continued network, a newcomer that restarts before it has its seat asks for `--adopt` | 1 | Mended, and the same plan passes |

My first try at the third find passed, wrongly: the snapshots were taken one after another, so the nodes' marks gave them away.

| Also run | Result |
|---|---|
| Shards and stakes changing, with 113 kills and 34 disputes | Stakes, receipts and pages of one shard were right in both runs. Counts of work agreed and only rose, in the one where they were compared |
| 22 to 40 validators, 10 to 25 blocks a second, lines of 1 to 10 Mbit/s with 2 to 5% loss, and up to a third killed | Right in three runs. The longest wait was 11 s |
| 31 validators, 33 blocks a second, 2 Mbit/s and 10% loss, which is outside the envelope | Right, but 524 of 3,000 blocks were late, by up to 27 s |
| Kills and pauses around a switch from 0.4.0, with disputes open | No wrong answer in eleven. Twice a node that was restarted at once exited, since its old child still held the folder |
| Single machines that go back to snapshots in turn, during or between holds | No lasting wait in five. No lying stray was tried |
| `--continue --forked`; a witness without handovers; followers under faults | Right, but for the documented limit where another signer's key is new too |
| Disputes under drawn faults and changes | Right in all five, but two had late blocks: 25, and 12 of 202. Both came after over a minute of outages and holds, on cores that other networks shared. Neither was traced. The rig's seed does not repeat its faults, so one timely run of `046531a7` does not show whether this is new |

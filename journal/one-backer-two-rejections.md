# One lying backer can be behind two rejections

**Found by** the `calibration` example, in one of 3,600 attack runs, and shown on real nodes by a tester (a model that wrote none of the code).

**How it shows.** A validator vouches 0.1 s for two open good blocks of 0.5 s. A different liar objects to each. Both disputes slash the backer, and both blocks are rejected.

## While it is the backer of both, the rules leave no choice

Each objection must open a dispute, or its block be accepted over an objector who is not slashed, which P3 forbids. With fewer than `q` reports R1 rejects. With `q` honest ones R3 slashes the backer, and P3 rejects.

| Way out | What it breaks |
|---|---|
| Do not slash it twice | R3, and every client's check of a verdict against its reports |
| Strike its vouch from the second block | P4: a report that was told `counted` is in the verdict |
| Call it a checker on the second block | P3 in all but name: the block was backed on its word, and is accepted with it slashed |

We first concluded that a fix must keep it from backing the second block, before anything shows that it lies.

## What we tried

**One open block for each backer.** We built it: a voucher that backs another open block only supports. Simulated on two seeds, the longest waits:

| | As it is | One block each |
|---|---|---|
| 10 validators, 3 backers, 5 shards | 2.9 s | 3.0 s |
| The same with heights of 4.5 s, and no faults | 14 s | **122 s** |
| 90 validators, a silent third that objects | 25 s | 23 s |

At most `n ÷ backers` blocks can then be between their backing and their verdict. That makes a network without liars miss its minute inside the envelope. The prototype's planner did not know of the rule, but no plan lifts that cap.
At 900 validators, a third's 299 disputes would tie up 897 backers for minutes.

**Choosing backers who agree** (not built). Liars answer first, so their vouches would be the ones that agree, and they would back more blocks than now. Merely leaving an outlier out gives a block fewer backers than the rules say, and does nothing with one or two.

**Freeing a backer once over `f` reports lie within the factor of its vouch** (not built). Among 900 a block has about 35 reports, so no backer is freed before its verdict, and the cap stays.

## The fix

The third way out fails because the block would rest on a liar's word. It need not: a good block's dispute holds hundreds of vouches, each as much at stake as a backer's. And the benched may not vouch.
So when a dispute ends that slashes a backer whom an earlier verdict has benched, the block gets a new backer in its place (D4). Whichever of its disputes ends first is the liar's one rejection, even within one height.

- The new backer is the first in the order whom the dispute would neither slash nor bench. A bad block has none, so it keeps its backers and its verdict.
- R1 to R5 are unchanged. The old backer's report stays in the verdict, and R3 slashes it again. Acceptance still takes every objector slashed and over half of all in favour.
- No report is signed with a role, and the API gives backers only in the verdict. The page of an open dispute shows the old backer until then.
- The wait for reports that would save a block leaves such a backer out too. Otherwise its fellows' objections would get it slashed first, and end the dispute before the last honest reports.

The first verdict could be mended the same way, and then no lying backer would ever force a rejection. We left that, since P3's clause about backers would have no case left for a good block, and it is the brief's.

**Tests.** `a_lying_backer_forces_at_most_one_rejection`, `a_block_whose_backer_is_benched_waits_for_the_reports_that_save_it` and `a_bad_block_keeps_a_benched_backer_though_another_liar_would_stand_in`.

On ten real nodes the tester's script won its race: one block was rejected, and the other accepted with the backer slashed.

**Cost.** It is a change of the ledger, in protocol 4. An accepted verdict can slash a validator who backed the block at first. The Python audit can no longer take the verdict's backers for those whom a short run had to refute, so it also goes by slashed approvals.
A backer whose seat changes hands before its first verdict is never benched, so it is not replaced.

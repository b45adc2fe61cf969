# One lying backer can be behind two rejections

Date: 2027-01-07 · Kind: bug · Crate: protocol · Status: stands

**Found by** the `calibration` example, in one of 3,600 attack runs, and shown on real nodes by a tester (a model that wrote none of the code). **Not mended.**

**How it shows.** A validator vouches 0.1 s for two open good blocks of 0.5 s. A different liar objects to each. Both disputes slash the backer, and both blocks are rejected.

## Once it backs both, the rules leave no choice

Each objection must open a dispute, or its block be accepted over an objector who is not slashed, which P3 forbids. With fewer than `q` reports R1 rejects. With `q` honest ones R3 slashes the backer, and P3 rejects.

| Way out | What it breaks |
|---|---|
| Do not slash it twice | R3, and every client's check of a verdict against its reports |
| Strike its vouch from the second block | P4: a report that was told `counted` is in the verdict |
| Call it a checker on the second block | P3 in all but name: the block was backed on its word, and is accepted with it slashed |

So a fix must keep it from backing the second block, before anything shows that it lies.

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

**Giving the second block a new backer.** We built it (commit 1763640), it worked, and we undid it. A good block's dispute holds many vouches, and the benched may not vouch. So a dispute that slashed a backer whom an earlier verdict had benched
named another in its place: the first in the order whom it neither slashed nor benched. A bad block has none. The old backer's report stayed in the verdict and was slashed, and R1 to R5 were unchanged.
The test passed. On ten real nodes the tester's script won its race, and one block was rejected and the other accepted.

But P3 is about the original backers. The block was backed on that validator's word, and its page showed it as the backer. To accept it with that validator slashed under another role breaks P3 as seen from outside, and P7 yields to P3.
The Python audit also had to be loosened, since it could no longer tell whom a short run had to refute.

## What bounds the harm

Each such rejection also needs an objector, who is slashed and benched by the same verdict. So `k` rejections still cost `k + 1` liars, and the backer alone forces none.

The test is `known_issue_a_lying_backer_forces_at_most_one_rejection`. The tester's script is a race, and one run that comes out right shows nothing.

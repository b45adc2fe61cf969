# An open block was judged by a set that no era had

Date: 2027-01-09 · Kind: decision · Crate: ledger · Status: stands

**Found by** two testers and a reviewer (models that wrote none of the code).

**How it showed.** Four validators, one of them down, grew to six, and a second founder crashed. Good blocks from before the growth were rejected after five minutes, though a quorum was always up. With liars, [three of a block's eight judges lied](sets-between-two-sets.md), though two of eight and then three of ten did.

**Cause.** A block kept its old seats, and took their new operators. A replaced liar's plain report also stayed beside those of the liars who came.

**Fix.** At each handover the block goes to the new set whole (`judges.rs`, and G6). It keeps its class and band, so P6's proof is unchanged. A handover waits for the verdicts on its leavers' plain reports, so they are judged by their own era and cannot shed a penalty.

**Test.** `an_open_block_gets_the_right_verdict_if_a_third_at_most_is_faulty_in_each_era` plays 8,380 stories on the ledger: every step from 4 to 8 validators that replaces or vacates up to two seats or adds up to three, every split of `f` faulty among leavers, stayers and newcomers, five faults, and every number of early votes. 2,042 have a dispute across the handover. It failed before the fix.

**Cost.** A lying leaver can put a handover off by 64 heights, and with it whatever else is due then. A dispute that added seats have judged has an `extension`, and `lattice verify` of 0.5.0 refuses it if one of them reported.

## The model

Before building, I counted: for 4 to 13 validators, every step that G11 allows, and every placing with at most `f` faulty in each era, are over `f` of the block's own set faulty?

| Rule | Placings with too many, of 10,653 |
|---|---|
| The old seats with their new operators (protocol 5) | 2,213 |
| The new seats, and all leavers' reports stay | 2,236 |
| The new seats, and only harmless reports stay | 0 |

So drawing again is no gain by itself. The last row is zero by construction, and rests on "harmless": a guarded report lies in the band, and so on the side of the class. On a bad block it must also refute the backers, or lying leavers could spare them.

| Other ways to treat leavers' reports | Why not |
|---|---|
| Drop them | A client was told that they counted, and a liar would shed its penalty |
| Judge them, but leave them out of the quantiles | A replaced seat would have two reports in one verdict, and `slashed` names seats. Every verifier would need a new rule |
| Hand over only when no dispute is open | Objections would have to wait for 64 heights, or liars could keep one open for ever |

The reports that stay make `n` larger than the era's by those in vacated seats. Since `q(n + r) ≤ q(n) + r`, the era's quorum still closes the block.

## What a second sample adds

The new orders come from the handover's own seed, and there are 16 of them however many blocks are open. A handover comes at most every 64 heights, so liars get at most a 64th more tries: 5 × 10^−5 a day stays that.

## Three things that I had missed

Voters refuse a height that fails to end an era when its parent said that it would. So the ledger decides to wait one height early, and refuses the leavers' binding reports in the last.
And a newcomer that had never been heard counted as long gone, so an old dispute would not have waited for it. Its silence now counts from its seating.
At first every new operator renewed every window. In fault seed 40100287, two replacements of seats that had already reported so made a block wait 78 s. Only a newcomer that can still report renews it now.

## Elections

An election that needs several handovers passes through sets of its own. Can some order of steps keep each under a third, if only the first and the last are known to be? I searched all orders, for all 503 elections among 4 to 12 validators that need more than one step. In 387 there is none.
Six validators with two liars, of whom three are replaced, are the smallest case at one size: the liars may be two leavers and two newcomers, and every way leads through a set in which they can be too many.
So no rule for the roster can close this. Only one handover for the whole election could, and for that newcomers would have to hold the history before they are seated, which G8 and G11 do not provide for.

## A false alarm

On a starved host the check `growth` accepted three bad blocks. They had been logged among ten validators, got no honest vote in time, and outlived a vacating to seven. The test network had chosen their liars for ten, and a restarted node drew one more from the new order. So 3 or 4 of the 7 had vouched falsely.
It now chooses no more than the coming set can bear, and none after a change of size.

# A third moved an unpinned reference fivefold

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes of `9accc8ae`.

**How it showed.** Of 21 machines in two tiers, the slowest seven claimed to be quick. Estimates were nearly five times too short, and blocks of 7 s were accepted. Starting after the warm-up, they reached 3.9-fold in 100 simulated minutes.

**Cause.** The reference is a quantile of claimed speeds. The manual's 1.7-fold held only for evenly spread speeds. Across a gap, a quantile jumps by the whole gap.

**Fix.** `lattice genesis` always pins the reference. In a network that has no pin, it now also moves only as far as two-thirds of the machines have changed since it was set. Liars cannot change the others' machines.

**Test.** `a_third_does_not_move_a_running_reference_across_a_gap_in_the_speeds`. Before the fix the reference moved fivefold, and now it does not move.

**Cost.** `--unpinned` is ignored. An unpinned reference no longer follows new operators with quicker machines; the alarm `reference-adrift` shows that.

A scenario was the last way to make a genesis without a pin, so `pin_reference = false` is ignored too, with a warning. That, and no new rule, is why the tester's script now passes. In its network, simulated with a real free reference, liars who begin 10 s after the start leave estimates 1.23 times off over 100 minutes (`a_third_moves_the_reference_neither…`).

**What no rule can mend** is an old genesis whose liars lie from their first hello. Seventeen quick machines and four slow ones write the same claims, so no rule on claims can tell.
Even a perfect flag would not do: without the seven, the median of the other fourteen is still a quick machine.

## Flagging a steady claim to be faster: tried, not built

Such a validator's readings arrive later than it claims. I took each validator's least excess of waiting over claimed time, in 300 simulated seconds with a third claiming 0.3 of its time.

| Network | Honest, in ms | Liars, picked at random |
|---|---|---|
| 21 validators, blocks of 300 ms | 208 to 280 | 408 to 442 |
| The same, blocks of 100 ms | 199 to 275 | 243 to 441 |
| 100 busy validators | 183 to 251 | 351 to 640 |
| 21, of whom three have 500 ms of delay | 212 to 799 | 408 to 429 |

The signal is one height. Any limit that catches these liars also flags every distant honest validator, and takes away its say in the reference. And a liar who does not run the block can answer exactly when it claims to. So this stays open, as `known_issue_a_steady_claim_to_be_faster_is_flagged`.

No other flag can work either. A machine that is five times slower than it claims loses at most 2.4 s on a run to `overrun`. If it delays all that it sends so that each message is just that late, it sends what an honest quick machine sends from 1.2 s away, at the same times. The envelope has such machines.
So the defence is that the claim gains nothing: it changes no estimate, and moves no pinned or running reference.

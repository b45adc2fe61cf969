# A lie in a reading must show

Date: 2027-01-08 · Kind: decision · Crate: ledger · Status: stands

A reading stakes nothing, so a third can vote against every good block and for every bad one. That cannot reach a margin, but it should not go unseen.
The hard part is the other direction: a producer can make every block 1.4 s long, and half of the honest are then on the losing side.

| Flag a validator when | Result |
|---|---|
| Many of its votes are outvoted | Flags the honest on blocks near a limit. Kept as a count, and as lateness, where a mistake costs only time |
| It is outvoted far more often than the median validator | Not built. A machine that always reads a half high is outvoted on every such block |
| Its vote is beyond `slash_factor` of the front's median | Not built. Liars hold that median in one order of 54 |
| **Its vote helped the losing class, and a margin of 20 lies beyond `slash_factor` of it** | Chosen. It is R3 with a margin in place of a quorum |

Doubt rises by 4 for a refuted vote and falls by 1 for one that agrees, for each class apart: lies on one block in 21 would otherwise drown.
A flag takes 32. A test runs blocks from 0.7 to 3 s, with honest readings from 0.67 to 1.5 times the truth and a third pushing either way, and flags no honest validator.
In the `cartel` example (900 validators, `jitter` 0.12, censors, four seeds each), `--seats grudge` and `--readings contrary` flag all 300 liars and no one else.

## Wrong guesses

- **Only outvoted votes need refuting.** A vote of 2 s is both for and against, so it is never outvoted, and still helps to refuse a block. It is now refuted like any other.
- **A vote that helps the right class does no harm.** A third that reads 15% of the truth, or never runs the block, was never flagged, and left only 24% of blocks with an agreed length.
  Such votes are now refuted too, at one and a half times the factor, since every honest vote is held to that. In 300 drawn attacks the honest were flagged only where some machines were 3 to 10 times off.
- **Honest votes show how long a bad block is.** Lanes pass at 1.4 s, so an 8 s block looks like one of 1.5 s, and a false 0.9 s was never refuted.
  Running every bad block to `overrun` would double a flood's cost. Lanes now run on only if readings have backed the block, which a lie must do to matter.

## What does not show

A pass stands for 1.4 s, so it refutes nothing above 0.64 s. `--seats refuse --work 800ms` therefore flags no one, and those liars are only counted as outvoted and skipped.
A machine that is three times off looks exactly like a liar, and is flagged.

The flagged could have been put last in each order, like the slashed. That was not built. A producer can write blocks that one kind of processor runs slowly,
and with those machines last the liars' share of the front would rise, and with it the chance of accepting a bad block.

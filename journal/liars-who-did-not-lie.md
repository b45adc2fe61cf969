# The drill's liars had stopped lying

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** the `wasm-chain` check, which failed in CI after four passes on another machine.

## How it showed

CI kept only the end of the output, which was a node's log. Run alone, the drill failed in 3 of 5 runs with "no liar was drawn as a backer, or none was slashed".

## Cause

Its liars were ordinary nodes with an executor that pretended. Since [a lane signs only what other voices bear out](signing-against-the-voices.md), such a node hints, finds no company, and passes after 10 s. It vouched only if the other liar happened to be its company.
So the product was right, and the drill no longer tested a lying backer. My first guess was that the load beside it had got an honest validator slashed.

## Fix

`wasm-liar` signs the false vouch itself, with the validator's key, and sends it beside the block. The blocks, the limits and what is asserted are unchanged. A liar is first in two orders of seven, so 33 lies all miss in 1 run of 66,000.
It then passed 10 of 10 runs. The check now prints the drill's own output last.

## Cost

None to the product.

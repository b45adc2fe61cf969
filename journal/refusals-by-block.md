# Liars could use up a voter's refusals on another block

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a reviewer (a model that wrote none of the code), by reading the code.

**How it showed.** It has not been seen in a run. After 12 refusals for one height, a voter signed any batch, even one that rejected a good block for want of answers that it left out.

**Cause.** One count served all blocks. Liars could keep a dispute of their own about to be given up, show voters a fresh answer on it for each honest proposal, and then lead.

**Fix.** Refusals are counted for each block. A good block's count falls only for proposals that give that block up, so it again takes 12 censors in a row.

**Test.** `twelve_proposals_are_refused_for_each_block_and_height_whatever_comes_between`. `liars_who_use_up_the_refusals_for_one_block…` plays it on 40 whole nodes, with two disputes that end at one height. It passes with one count for all blocks too, so only the unit test guards the fix. In a trace, each proposal was refused by 31 to 39 voters, and 26 still had a refusal left for the thirteenth.

**Cost.** Liars with several disputes can now stall one height for 12 terms on each. They could do so before, at one height for each.

**The breach at a jitter of 0.25.** `cartel --draw --seed 501142` no longer breaks P7. Of the same 2,000 draws, 1 of the 938 at such jitter does now: seed 501385, with four validators, of whom one lies. A good block was rejected without a dispute.
The tally counts it as explained, which means that over `f` lied or voted wrongly on that block. That is outside P7's assumptions, and the first row of "What no rule can decide" is its like. P7 broke in 25 of 576 at a jitter of 0.4, and in 32 of 486 with misfits. One run at 0.4 was late.

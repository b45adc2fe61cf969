# Lanes that spared a low approval got an honest backer slashed

Date: 2027-01-08 · Kind: bug · Crate: execution · Status: undone

**Found by** a tester (a model that wrote none of the code), on seven real nodes, while trying [a fix for another bug](a-spared-liar.md).

**How it showed.** An honest backer vouched at 570 ms, the median of the honest. One liar approved at 101 ms and another objected. Three lanes that had read 470 to 790 ms all signed 203 ms, and the backer lost 10% as too slow.
That was in 2 of the 4 runs that got such a block, and in none of 4 before the other fix.

**Cause.** L9 corrects a reading down to spare the lowest approval that is at risk, and never looked at the higher ones. The other fix made that easy to reach. Without it, it takes `f` low reports, of which a quick processor can give one.

**Fix.** That fix is undone. And a lane now makes no correction that would count against an approval which its own reading spares, as a lean never did (L5). It stays out instead.

**Test.** `nor_does_it_spare_a_low_approval_at_the_cost_of_a_higher_one`.

**Cost.** Where two approvals at risk lie over 4.8× apart, lanes give no report, so the block is rejected.

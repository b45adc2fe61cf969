# A `reset` after `init` kept a continued network from beginning

Date: 2027-01-09 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), and left as a lead. I repeated it on real nodes: two of three were reset after `init`, and no verdict came in 75 s.

**Cause.** A folder that forked before the anchor can show that only once its node runs, which is after `init`. `reset` then emptied the new history's record too. That leaves it in doubt, and a second `init` is refused.

**Fix.** `reset` keeps a record of the continued history, if the folder holds only an earlier one. Keeping a record is always safe. A second `reset` empties it, for a node that is to join another network.

**Test.** `a_reset_that_comes_after_init…`. **Cost.** None.

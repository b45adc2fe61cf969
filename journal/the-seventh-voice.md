# Seven validators refused a good block without asking the seventh

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

**Found by** the `cartel` simulation, once in 18,000 blocks, and again once in 60,000: `--seed 9000034 --jitter 0.12 --validators 7 --seats silent --censor --hints skewed --percent 40 --median 550ms --duration 600s`.

**How it showed.** A block of 0.8 s had the hints 758, 781 and 791 ms, an honest 1,430 ms, and two liars' 320 ms. After 22 s it was `refused`.

**Cause.** The planner seats `2f + 2` validators once voices disagree, which is enough beside `f` liars, but not beside an honest outlier too. Each of the three had two near voices, and needed three.
The seventh validator, which was up and idle, was never asked. The censors had nothing to do with it.

**Fix.** A block whose voices still disagree after 8 s gets `3f + 3` seats, which among few is everyone.

**Test.** `a_small_network_that_stays_split_seats_everyone`. **Cost.** Up to `f` more runs of such a block.

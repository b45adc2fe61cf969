# A block near twice the limit waited five minutes

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a reviewer, in 3 of 6,000 drawn attacks among six validators. Those were not run again.

**Cause.** Where `n = 3f`, a quorum can split into `f` for a block and `f` not for it. B4 then waits for the silent third while it is heard elsewhere, since the block may be good and the second `f` liars.

**Fix.** Under P7's assumptions no sound machine takes 1.5 s on a good block. So if over `f` voted otherwise than valid in less, the block is not good, and it is found bad at an age of 40 s.
Waiting that long leaves the rest time to save a good block from a noisy machine beside `f` liars.

**Test.** `a_block_that_splits_a_quorum_near_twice_the_limit…`

**Wrong guess.** My first test had all `f` read 1.5 to 2 s. Such votes are also against the block, so a majority already refused it. Some must read under 1.4 s.

**Still open.** If all `f` read under 1.5 s, the log is that of a good block and `f` liars, and it must wait.

It was [undone](backers-far-down.md#undone) with the rest of its commit, and is back as a commit of its own.

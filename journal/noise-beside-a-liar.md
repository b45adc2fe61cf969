# The breach of P7 at a jitter of 0.25

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** `cartel --draw`. Seed 501142 no longer shows it, and 501385 does.

**The trace.** Four validators, of whom one lies, run a block of 0.8 s, the longest that counts as good. One honest machine reads 1.02 s, one 1.52 s, and the third passes at 1.4 s. With the liar, three of four are against, and B3 refuses the block after 3.5 s. So two honest machines were over 1.75 times off beside a whole `f` of liars, which is outside what P7 assumes.

**Tried, and dropped.** A vote of 1.52 s is also a vote for the block, and B4 could have accepted it. So I kept B3 from applying while one vote supports a block and over `f` are for it. These are the same 2,000 draws from seed 500000, with and without that.

| | As it is | With the change |
|---|---|---|
| Runs that break P7 at a jitter of up to 0.25 | 1 | 0 |
| At 0.4 | 19 | 10 |
| With machines that are 3 to 10 times off | 39 | 27 |
| Honest producers' blocks rejected | 221 | 177 |
| Liars' blocks of 2.5 s accepted | 42 | 336 |
| Liars' blocks of 4 s accepted | 3 | 12 |

It mends the seed, and accepts four times as many overlong blocks. A rejected block can be sent again, and an accepted one is final. Any limit only trades the one for the other, since noise has no bound.

**Two rejections that the tally calls unexplained,** seeds 500643 and 501906, each have four validators with misfits. One lied, and one other gave no answer in the whole window, so over `f` were lying or missing. The tally counts wrong votes but not silence. I did not trace why that machine was silent.

# A censor's skip list left blocks without seats

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** a sweep of the cartel, as good blocks of 0.8 s that took up to two minutes beside a censoring third on heights of 2 s. [Five settings were tried](late-after-the-door.md#censors-at-heavy-load), and the age of skip lists got the blame.

**How it showed.** I printed the oldest blocks' orders with each position's answer and duty. On one seed a dozen blocks stayed open for 150 s while newer ones closed, and no lane had a seat for them. Both of their lists were censors', and named the honest.

**Cause.** Over half of all validators make any margin, skipped or not. The planner counted the skipped toward that majority, but seats only those whom a walk does not skip. So a walk that skipped the honest looked cheapest, and never ended.
The skipped had the block only as a hedge, which a busy lane does not reach. In a small network, where the majority is the usual way, any list of living validators did the same.

**Fix.** A walk hopes for no answer from those whom it skips. Answers that they have given still count.

| Longest wait, seeds 100 to 115 | Late seeds | Worst |
|---|---|---|
| Lists aged in terms, without the fix | 2 | 179 s |
| With it | 0 | 54 s |

**Tests.** `a_list_of_the_living_leaves_no_block_short_of_seats` in the planner's `seats.rs`, and `the_heaviest_good_blocks_keep_their_minute_under_censors` in `crates/testnet/tests/late_blocks.rs`. It cost nothing that we measured.

# Censors who won every term of a minute

Date: 2027-01-08 · Kind: bug · Crate: ordering · Status: stands

**Found by** `those_who_log_nothing_get_no_good_block_rejected`, whose seed 0 began to fail after changes of timing.

Two censors of seven led six terms in a row, of 12 s each, on round trips of 2 s. We suspected that an incumbent
wins by timing. But drawing all tickets from the keys showed that they held the best one in each. That happens from about
one term in 2,000.

| Option | Verdict |
|---|---|
| Voters end a term whose batches leave out their entries | It takes all five honest ones, and only a block's backers have an entry at first. By our estimate a term would still take 8 s of its 12. Not built |
| Shorter terms on slow links | Each change of leader costs a second here, and [on slow disks a sync](short-terms.md) |
| No one leads twice in a row | Two censors could still take turns |
| **List it under faulty leaders in a row** | Chosen |

The test is about right verdicts, and allowed late ones, but not a minute without any. It now allows that only if the keys
alone give the censors five terms in a row. All verdicts must still come, and be right. The lateness is
`known_issue_censors_who_win_every_term_of_a_minute_delay_no_block`.

# A handover gave a silent liar a second window

Date: 2027-01-10 · Kind: bug · Crate: ledger · Status: stands

**Found by** the fault simulation, in seed 45700071. It is K70: a verdict after 79 s.

## Where the time went

Of four validators, one objected falsely and another was silent but kept voting. That is more than `f`, so the block had to end as `inconclusive`, but P5 still applied. Times are in log time.

| s | |
|---|---|
| 47.1 | The block is logged, on syncs of 0.6 s |
| 53.4 | Its dispute opens, and soon has a bare quorum of three. It waits for the fourth report, which would save the block |
| 87.6 | A handover seats a newcomer, 1 s before the window's end. A leaver's report stays, so `n` is 5 and the quorum is gone. G6 gives a whole new window |
| 101.2 | The newcomer has started and reports. The dispute has its quorum again, and goes on waiting for the liar |
| 121.1 | It ends |

G6 already gave a dispute with a quorum only 12 s more, so that liars get no second window. It looked at the quorum after the handover had taken it.

## Options

| Option | The wait | |
|---|---|---|
| Look at the quorum before the handover, and give 12 s | About 56 s, by arithmetic | The newcomer needed 13.6 s. Where its report is the one that saves a good block, that block would be rejected |
| Give 12 s more once the quorum is back | About 70 s, by arithmetic | Late |
| Store the former deadline in the dispute | As the next | It adds a field to the hashed state, for what the roster already says |
| **Give the others 12 s, and each newcomer a window for as long as it has not reported** | 59.4 s | Chosen, and only if the lost quorum was 12 s old. A younger one may not have been asked of all who stay |

The block's `deadline_us` can now lie in the past while it waits for a newcomer.

## What is left

**K70 is narrowed and not closed.** We took it for mended, since the seed kept its minute by 0.6 s. After other changes it took 60.3 s. Of twelve other timings of its faults, one takes 62.3 s, which we did not trace, and the rest 21 to 55 s.
The seed's handover comes at nearly the worst moment, and the wait is then a whole window and the newcomer's start, as in K14. Only a shorter window, or none for the newcomer, would mend that, and either can reject a good block.

The test is `a_handover_that_takes_an_old_quorum_gives_a_new_window_only_to_the_newcomer`.

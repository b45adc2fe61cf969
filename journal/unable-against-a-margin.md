# Liars who said that they could not run a block slowed every lane

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** `the_heaviest_good_blocks_keep_their_minute_under_censors`, which had so little slack that unrelated changes to the lane made one of its 16 seeds late.

**Cause.** A silent third is soon named and left out of a lane's margin. One that answers "unable" is heard, so it stayed in, and counted against every reading. Lanes then needed three times the voices.

**Fix.** In a sample, those who cannot run the block are left out too. That cannot hand the margin to liars: an honest lane says so only after 30 s, or for a crash, and over `f` such answers end the block.

| Lane | Median of the 16 longest waits | Longest |
|---|---|---|
| Before | 41 s | 63 s |
| Without the two changes that were blamed | 37 s | 59 s |
| The need falls once 64 have answered in any way | 36 s | 62 s |
| On slow heights the whole front hints at once | 37 s | 44 s |
| **The unable are left out** | 27 s | 40 s |

**Test.** `those_of_a_sample_who_cannot_run_a_block_do_not_count_against_a_margin`. **Cost.** None measured.

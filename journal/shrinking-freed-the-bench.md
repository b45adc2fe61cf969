# A smaller set released a liar without stake, in silence

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes of `9accc8ae`.

**How it showed.** Two of six were slashed to zero. After another seat was vacated, one of them was off the bench, and there was no alarm.

**Cause.** The bench has room for `f`. The handover trimmed it and dropped the result, and trimming released those without stake too, though last.

**Fix.** The height after any handover trims the bench and raises `bench-full`. It releases no one without stake, and a later verdict does so only to make room for a newer liar.
I first kept all without stake for good. In a simulated storm in which most validators lie in turn, the bench then grew toward two-thirds, and only 71 of 150 bad blocks got their backers punished.

**Test.** `a_smaller_set_raises_the_alarm_and_keeps_those_without_stake_on_the_bench`, which failed before the fix.

**Cost.** While over `f` have no stake, each dispute or handover raises the alarm again, at most every five minutes.

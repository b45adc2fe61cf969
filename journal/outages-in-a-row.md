# Each outage took 10 s of a hold

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), by reading. Among whole replicas, four outages of 12 s then ended a
hold in which a witness had had about 10 s to be heard.

**Cause.** The clock stops once no view has ended for 10 s, and those 10 s [were never given back](hold-used-up-by-an-outage.md),
since a slow first term looks the same.

**Fix.** Only a run's first outage costs them. After it, a hold also does not end in a view that has lasted over 3 s.

**Test.** `outages_in_a_row_do_not_use_up_the_hold` forks without the fix.

**Cost.** After a second outage, up to 10 s more of the hold are still to come. Outages of under 10 s still count as time.

The same tester's lead that "held batches can halt a true quorum" came with no story. We found none by reading, beyond the wait
in [marks-and-lost-folders-in-an-old-hold](marks-and-lost-folders-in-an-old-hold.md).

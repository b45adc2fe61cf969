# A report that had counted was not listed yet

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code), as a lead: `/v1/reports` lacked a report that had just got its 200, in 2 of 44 reads of one run.

**Cause.** A receipt waits until the height is shown. The list of reports is filled by another task, from an announcement that follows.

**Fix.** The route waits until the list has reached the height that is shown.

**Test.** `reports_are_not_listed_by_a_node_that_has_yet_to_record_one_that_has_counted` never lets that task run. Without the fix it got an empty list.

The same tester read that `client.py` ends in a traceback when its node restarts. It now says so and asks again, within its 90 s (`test_a_node_that_is_away_is_asked_again`, which failed before).

**Cost.** None.

# In a continued network, a newcomer took its predecessor's vote for its own

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code). A newcomer was down across its handover. After a power cut
it called its record rolled back, and the quorum that needed it waited.

**Cause.** A new operator was known by a record that covers view 0. In a continued history every record begins at the
anchor, so the leaver's signature on the era's end counted against the newcomer.

**Fix.** The comparison is with the anchor's view. The hold had the same test, and no longer needs one.

**Test.** `a_newcomer_in_a_continued_history_is_not_blamed_for_the_end_of_the_last_era`.

**Cost.** None.

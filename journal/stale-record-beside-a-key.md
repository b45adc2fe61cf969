# An upgrade took an old record for the live one

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), 2 times of 2.

**How it showed.** Under 0.3.0, validators had named their keys directly, and later through links. After the upgrade all four found themselves rolled back, and waited for `trust`.

**Cause.** A record beside the link's target came first, where 0.3.0 had used the one beside the link.

**Fix.** The one beside the link comes first, unless the other has a seal, which only this release makes. Always taking the link's would have let an old deploy bring back a stale one.

**Test.** `a_record_from_before_there_was_a_link_is_not_taken_for_the_one_beside_it`.

**Cost.** The live record then moves into the data folder, since it replaces no other.

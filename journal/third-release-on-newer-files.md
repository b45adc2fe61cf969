# 0.3.0 started on files that a later release had opened

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), once, on 0.5.0. If no height had been made since the upgrade, 0.3.0 started and called the signing record damaged. The manual says that it refuses.

**Cause.** 0.3.0 knows no mark, and takes a record that it cannot read for damage. Only an unknown kind of entry in the journal stops it, and the first start wrote one only into journals of 0.1.0 and 0.2.0.

**Fix.** It does so for 0.3.0's too.

**Test.** `the_third_release_cannot_read_a_journal_that_was_only_opened`, on that release's stored folder. That such an entry stops 0.3.0 was read in its code. The program itself was not run.

**Cost.** One sync, at the first start.

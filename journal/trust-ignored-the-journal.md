# `trust` took a record that its own data folder refutes

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** `trust_refuses_a_record_that_is_known_to_lack_votes`, which failed in two of four runs on a crowded host.

**Cause,** by reading. Only a starting node compared the signing record with the certificates in its journal, and saved that the record had gone back.
The test killed the node as soon as its API answered, which can be before that save. So the race was the test's, but it showed a fault of the product:
an operator who restored a record and ran `trust` before any start was never refused.

**Fix.** `trust` reads the journal itself, and refuses if a certificate there has a vote of this validator's beyond the record. It costs one read of the journal.
The very files of releases 0.1.0 and 0.2.0 are exempt, since their nodes add votes from the journal.

**Test.** The same test now also runs `trust` before the start, and neither assertion depends on the save. We did not run the new line without the fix.

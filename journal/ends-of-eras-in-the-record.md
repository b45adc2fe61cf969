# A witness without handovers could not be checked

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a scripted story, and listed as beyond any design. The witness has lost both copies of its handovers, and a
signer of its lock changed keys in one of them. With a record that is mounted as a lone file, one lost folder is enough.

**Cause.** It showed only its newest certificate, which the restored nodes had no keys for.

**Fix.** They can always check the finalization that ended their own era. The record keeps the last 24 of those, or as
many as fit, and the journal adds what it has. The witness shows the one for the era that its peers' handovers lead to.

Our first try still forked. The unreadable lock came first, and got the witness ignored as a forger. Such failures are now
counted apart. Fetching the handovers from others, as a reviewer proposed, fails in this story, since no copy is left.

A starting node now also calls the silent and shows its lock at once, and not only after 3 s
(`a_witness_at_such_an_address_need_be_up_for_only_a_second`, which forks without either).

**Tests.** `a_witness_without_handovers_is_heeded_though_no_one_can_check_its_lock`, which had been expected to fork, and
`so_is_one_that_has_only_its_record_and_is_two_eras_ahead`. Both forked on the first try.

**What stays.** Snapshots from more eras ago than the record holds, or than the journal does if the record is lost too.

**Cost.** After a few eras, each save checksums 4 KiB in place of 512 bytes. It writes as much as before. Strangers can
cause twice as many failed checks a second.

# A witness lacked the end of the restored nodes' era

Date: 2027-01-09 · Kind: bug · Crate: store · Status: stands

**Found by** a scripted story. The witness has lost its handovers and its record, and keys changed in both eras since the
snapshots. Reading then showed a second way: a node that fetches several handovers at once noted only the last one's end.

**Cause.** Restored nodes can check only the finalization that ended their own era
([ends-of-eras-in-the-record](ends-of-eras-in-the-record.md)). Only the record kept those, and only for eras that its node had entered.

**Fix.** A node notes the ends of the eras that it skips, and each new journal begins with the last 24.

**Tests.** `a_witness_without_handovers_or_record_is_heeded_two_eras_ahead` and `so_is_one_that_was_down_as_those_eras_ended`.
Both fork without their fixes.

**What stays.** Both copies of the handovers are lost, and the snapshots are older than the ends that are left. Such a witness
has nothing under keys that the others know, so anyone could have made what it shows.

**Cost.** Up to 24 certificates in each journal, and as many handovers read at a start.

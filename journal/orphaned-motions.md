# A seat's next operator could withdraw its predecessor's motion

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** reading the code, while listing what the ledger keeps by seat.

**How it showed.** In a test of the ledger. An approved motion waited for its newcomer while its author's seat changed hands. The successor withdrew it alone, and any motion of its own would have replaced it.

**Cause.** Open motions were filed under the author's seat.

**Fix.** When the author leaves, its approved motion becomes an orphan with a place of its own. The API marks it `orphaned`. Only its expiry or another motion of a quorum drops it.

**Test.** `a_successor_can_neither_withdraw_nor_replace_its_predecessors_approved_motion`, which failed before.

**Cost.** `propose` of 0.5.0 takes an orphan for the successor's own, and is refused until the orphan is gone.

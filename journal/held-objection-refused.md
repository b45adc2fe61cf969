# A kept objection got a final 403, and then counted

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code), on real nodes, just after [early objections were first kept](liars-who-went-free.md).

**How it showed.** An objection to an unbacked block got 202. Its author rotated its key, and the same report then got 403, which tells a client that it does not count. At the backing it counted, and was slashed.

**Cause.** For a replaced key the API gave any answer but 403 only if the report's fate was settled. Before, an unsettled report could not count once its key was gone. One that the ledger keeps can.

**Fix.** A report that the ledger keeps gets 202, if a holder of the seat signed it. Dropping it at a rotation would have let a liar take an objection back.

**Test.** `an_objection_that_is_kept_for_the_backing_is_pending_after_its_key_has_been_replaced`. The fix costs nothing.

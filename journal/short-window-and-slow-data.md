# Under a short window, one objection cut the wait for data short

**Found by** a tester (a model that wrote none of the code), by reading.

**How it showed.** In a test of the ledger. A block whose data was still on its way was rejected as `no-quorum`. Without the objection it would have been accepted.

**Cause.** [An objection gets its window](timeout-without-a-dispute.md) after 12 s without an answer. The default window then outlasts the data's 30 s, and a shorter one need not.

**Fix.** Such a window opens late enough to end at the block's 47th second, as the default one does.

**Test.** `under_any_window_one_objection_leaves_slow_data_its_time`, for every accepted window of whole seconds up to 35. It failed before.

**Cost.** Under a short window, a block that too few answer has its `no-quorum` at 47 s.

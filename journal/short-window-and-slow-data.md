# Under a short window, one objection cut the wait for data short

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), by reading.

**How it showed.** In a test of the ledger. A block whose data was still on its way was rejected as `no-quorum`. Without the objection it would have been accepted.

**Cause.** [An objection gets its window](timeout-without-a-dispute.md) after 12 s without an answer. The default window then outlasts the data's 30 s, and a shorter one need not.

**Fix.** Such a window opens late enough to end at the block's 47th second, as the default one does.

**Test.** `under_any_window_one_objection_leaves_slow_data_its_time`, for every accepted window of whole seconds up to 35. It failed before.

**Cost.** Under a short window, a block that too few answer has its `no-quorum` at 47 s.

## It still cut off those outside the sample

**Found by** another tester, on 19 and 31 real nodes with a window of 9 or 10 s and fetches of 15 s. One false objection got a good block rejected as `no-quorum`, in 3 of 3 runs.

**Cause.** The sample gave the block its class after one fetch, and the window began then. The others had begun their fetches up to 10 s later.

**Fix.** Unless its block is discredited, a window grows by the age at which it began, to at most 35 s and an age of 47 s. Nothing changes under the default window.

**Test.** `under_any_window_those_outside_the_sample_have_time_to_fetch`, which failed before.

**Rerun.** The tester's script among 19 nodes accepted 6 of 6 blocks, and slashed each objector.

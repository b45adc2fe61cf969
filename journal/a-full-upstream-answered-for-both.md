# An upstream with a full disk answered for a sound one

Date: 2027-01-10 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes. It came with [the window of uploads](requests-that-only-wait.md), and 0.7.0 does not have it.

**How it showed.** A follower's near upstream had a full volume for blocks. The sound one was on 100 Mbit/s, of which 12 shards used two-thirds. After 100 s, 107 of 200 blocks had no verdict, and the longest wait was 89 s.

**Cause.** After 250 ms, the follower took `busy` as enough of an answer to an upload, though that upstream had stored nothing. The producer got 503 while the good copy was under way, and sent the bytes again.
The repeats filled the line, and [stayed on it](uploads-that-were-given-up.md).

**Fix.** Only a receipt ends the wait for the other upstream. With this and the linked fix, the same load showed no 503, and the longest wait was 2 s. We did not measure this fix alone.
The tester also proposed to start no second copy of bytes that are under way. That needs a table of uploads, and was not built, since the producer no longer has a reason to repeat them.

**Cost.** If one upstream is busy and the other is current but holds the upload, the producer's 503 comes only when that upload times out.

**Test.** `an_upstream_that_cannot_store_the_bytes_does_not_answer_for_a_slower_one`.

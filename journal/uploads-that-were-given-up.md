# A follower kept the uploads that it had given up

Date: 2027-01-10 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes. It came with [the window of uploads](requests-that-only-wait.md), and 0.7.0 does not have it.

**How it showed.** One upstream was near, and the other on 100 Mbit/s. One producer repeated a block of 8 MiB, three at a time. Under a cap of 1 GiB, the follower aborted within seconds.

**Cause.** Once the client has its answer, 64 MiB of copies may go on to a slower upstream, and the others are dropped. We had assumed that dropping a request ends it.
But hyper's connection already has the whole body, and flushes it before it shuts down. Nothing counted that memory or that share of the line. A timeout drops a request in the same way.

**Options.**

| Option | Result |
|---|---|
| The bytes own their turn | Not built. 128 turns of 8 MiB are still 1 GiB for each upstream |
| The bytes own their sender's room | Not built. A hung upstream would block uploads again |
| The request owns the body, and the connection reads it in pieces of 32 KiB through a weak reference | Chosen. However the request ends, the body is freed, and the next piece fails and closes the connection |

| Load, in one run of a debug build on a busy host | Before | After |
|---|---|---|
| The one producer, for 30 s | Aborts after 5 s | Peaks at 369 MiB |
| Eight shards at their quota, with nginx before the slower upstream | Aborts after 33 s (the tester's run) | Peaks at 223 MiB |
| Four long blocks beside a paused upstream | Not rerun | At most 3.1 s, and no 503 |

The tester measured 112 MiB for the one producer with both upstreams near. We did not find out what makes up the difference.

**Cost.** Each byte is copied once more for each upstream. A connection that is given up still sends what its buffers hold, and is not used again.

**Test.** `an_upload_that_is_given_up_is_not_kept_and_sent_all_the_same`. Without the fix, a stalled upstream later got 11 whole uploads, where there is room for 8.

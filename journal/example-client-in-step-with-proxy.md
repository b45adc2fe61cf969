# The example client stayed in step with a proxy

**Found by** a tester (a model that wrote none of the code). Behind nginx over two validators, one of them cut off or paused, `examples/client.py` gave up after 95 s with its block not logged.

**Cause.** Each turn made two requests, so all 17 submissions went to the bad node and all 17 reads to the sound one. The Rust `submit` had the same mistake and was mended; we had not looked for it here.

**Fix.** Until the block is logged, a turn also reads the verdict only by the toss of a coin. Any fixed pattern is in step with some number of backends.
Not reading at all until then would fail on a follower that has the verdict but cannot forward.

**Test.** `ProxyTest` takes 2 to 6 backends, with the sound one at each place. Six of its 20 cases failed before. The tester's script now gets its verdict, after 6 s beside a cut-off node and about 30 s beside a paused one (one run each).

**Cost.** A block that is final but cannot be submitted again is read half a second later, on average.

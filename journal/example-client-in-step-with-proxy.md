# The example client stayed in step with a proxy

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code). Behind nginx over two validators, one of them cut off or paused, `examples/client.py` gave up after 95 s with its block not logged.

**Cause.** Each turn made two requests, so all 17 submissions went to the bad node and all 17 reads to the sound one. The Rust `submit` had the same mistake and was mended; we had not looked for it here.

**First fix, which fell short.** Until the block was logged, a turn also read the verdict only by the toss of a coin. The tester's script then passed. But a paused node costs 15 s a request, and a second
tester ran 96 clients: 19 took over 60 s, and one gave up.

**Fix.** The client only submits until the block is logged, so each try goes to the proxy's next node. After 45 s it also reads by the toss of a coin, for a follower that has the verdict but cannot forward.
At first it then read in every turn, and a third tester showed it in step again if the sound node was away until then: 9 of 16 clients gave up.

**Test.** `ProxyTest` takes 2 to 6 backends, with the sound one at each place. Six of its 20 cases failed at first, and `test_one_that_hangs…` failed with the coin alone, and `test_the_sound_one_may_be_away…` without it.

**Cost.** A final block's verdict comes 45 s later from a node that takes no blocks.

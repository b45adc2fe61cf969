# A follower stayed in step with its proxy

**Found by** a tester (a model that wrote none of the code). Its upstream was nginx over two validators, of which one was cut off. A block got no verdict in 70 s, in five of five runs.

**Cause.** Once the upstream lagged, the polls and the witness's requests for a status both rested 500 ms. They took turns, so every poll went to the laggard.

**Fix.** The witness rests for a random time of about the same mean.

**Test.** `the_requests_to_a_lagging_upstream_keep_no_step` failed first.

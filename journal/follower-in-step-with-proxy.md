# A follower stayed in step with its proxy

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code). Its upstream was nginx over two validators, of which one was cut off. A block got no verdict in 70 s, in five of five runs.

**Our wrong guess.** The polls and the witness's requests both rested 500 ms, so we only made the witness's rest random. The case then passed, but after 42 and 55 s.

**Cause.** The proxy's log showed it. A status from the laggard is followed by a proof, which goes to the other node, and a status from that node by nothing. So each exchange leaves the
laggard next in turn, whatever its timing. For the same reason, the proof almost never reached the node that needed it.

**Fix.** An upstream that lags or is down gets two polls at once, and the first answer counts. A proof that was no news is sent a second time. The random rest stays.

**Cost.** Twice the requests to such an upstream. The case now takes 11 and 29 s in two runs on a crowded machine. A submission that the proxy gives to the laggard still waits there for 5 s.

**Test.** `behind_a_proxy_the_polls_get_past_a_laggard_and_the_proofs_reach_it` failed with the random rest alone.

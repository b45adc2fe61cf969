# A wiped quorum began the log again

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** the authors, who kept it as a limit for nodes that hear from no other. A tester (a model that wrote none of the code) showed that it also happened with an intact node up and 1.2 s away.

**How it showed.** Three of four were rebuilt from their keys. They answered 404 for a final verdict and made a rival. The fourth ended `forked`.

**Cause.** Any quorum that knew no height took the network for a new one, on the first `q` answers.

**Fix.** An empty log begins once all `n` have said that they know none, or on the word of `f + 1` operators: `trust`, `reset`, or `lattice run` before its scenario starts.
That word is written into the record once, so it cannot be left in a config file ([the rule](rejoining.md)).

**Tests.** `a_wiped_quorum_does_not_begin_the_log_again` in the fault simulation, and `a_new_network_waits_for_all_validators_or_its_operators_word` on real processes.

**Cost.** Three fresh keys of four no longer start a network by themselves. Their files are byte for byte those of the wiped three, so no design can have both.

# A restarting node warned ten times a second

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** reading the logs of `chaos` on 900 processes, after all had restarted.

**How it showed.** A node logged "the network waits for nodes whose memory is intact" on every tick until it joined, mostly with the same "0 of 301".

**Cause.** A wait was logged whenever it differed from the last, and this one holds the number of silent validators. Among 900 that changes with every tick. Among four it changes three times.

**Fix.** It is logged when it begins, and again when its advice changes because all have answered. The status has the counts.

**Test.** `a_wait_for_intact_nodes_is_logged_again_only_when_its_advice_changes`, which failed before.

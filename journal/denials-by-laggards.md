# Nodes that lagged said that things did not exist

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** a reviewer, and by a tester (a model that wrote none of the code). A validator that was cut off answered 404 for a final verdict, and for a new shard. That ended browsers' streams for good, and made `submit` exit 2 for an accepted block. A follower whose heights all came late did the same.

**Cause.** Only 403 and 422 waited for a quorum's word on how far the log is. Commands had each been taught to doubt a 404, and other clients had not.

**Fix.** One layer around the API's reads (`routes/absence.rs`) repeats any that gave 404, once the node is sure that it is current, and otherwise answers 503. `unknown-block` is confirmed as the other refusals are. A follower has a validator ask, besides waiting for a new height.
Trusting a node whose last height is recent was not built: on a slow link heights keep coming, and all are old.

**Tests.** `a_node_that_is_cut_off_calls_nothing_absent` (seven routes), `nor_does_one_that_lags_call_a_logged_block_unknown` and `it_denies_nothing_while_its_heights_keep_arriving_late`. All failed before.

**Cost.** A 404 takes a quorum's answers and up to a height. In a halt it becomes a 503 after 5 s. A node that is polled for missing verdicts keeps asking its peers, at the 500 questions a second that any client could already cause.

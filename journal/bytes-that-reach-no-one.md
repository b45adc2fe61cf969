# A producer sent its bytes as it was told, and they reached no one

Date: 2027-01-10 · Kind: bug · Crate: follower · Status: stands

**Found by** two testers (models that wrote none of the code), on real processes.

## A follower dropped them

**How it showed.** A logged block waited for its data, and a motion replaced the shard's key. Each of 14 uploads through a follower got 202 with `lacks_bytes`. A validator took the same request at once.

**Cause.** The follower read a body only if a key in force had signed the block. Otherwise it forwarded the block alone. A test even asserted that.

**Options.** The follower has every handover, so it could accept former keys. But then a key that was replaced because it leaked could make followers read bodies for good, and a coming key would still fail.
So it asks its upstreams with an empty body, as it already did for long blocks. If one wants the bytes, it reads and forwards them. If none does, their answer is the block's. A request with bytes never becomes one without.

The same mistake was in how two receipts combine: only the nearest upstream's `lacks_bytes` was passed on. Now either one's is.

**Cost.** One more short request for each upload under a key that is not in force. One lying upstream can make a follower read such a body, or make a producer send its bytes again.

**Tests.** `bytes_under_a_key_that_only_validators_know_are_passed_on_by_each_follower_of_a_line`, `bytes_under_a_false_key_are_refused_and_never_passed_on` and `one_upstream_cannot_hide_that_another_lacks_the_bytes`.
They replace `only_the_bytes_that_a_signed_block_names_are_passed_on`. Both testers' scripts now end with the first upload.

## A node that was cut off kept them

**How it showed.** nginx took two validators in turn. The bytes went to the one that was cut off, which asked for nothing more. The block alone went to the sound one, which asked for the bytes. That repeated without end.

**Options**, of which only the last was built.

| Option | Objection |
|---|---|
| A stalled node answers 503, or always says `lacks_bytes` | In a halt, every producer would upload its whole backlog every 5 s. It misses a node that hears but cannot send |
| Ask a quorum before each such receipt | The same in a halt, and a round of messages for each |
| Change the clients | Released clients stay stuck |
| Say `lacks_bytes` when bytes come that the node already holds, if it is stalled or its ledger shows the block parked | It takes one more round of the proxy |

A second upload is the sign that another node has asked for the bytes. The script's block now has its 200 after 28 s and six requests.

**Cost.** A producer that has once sent its bytes twice to a node goes on sending them while the log is halted or the block is parked.

**Test.** `a_node_that_is_cut_off_does_not_answer_for_bytes_that_come_a_second_time`. The branch for a node that hears but cannot send has no test.

## A proxy refused them, and the follower hid why

nginx refuses bodies of over 1 MiB by default. The follower took its 413 for silence. Now its 503 and its log give each upstream's failure, and the manual names the setting.
The test is `what_a_proxy_before_the_upstreams_says_is_named_to_the_producer`.

A follower's 202 for an open block's account was also missing from `openapi.json`. It is listed now.

# A validator that was left out of a reset halts the new history

**Found by** a tester (a model that wrote none of the code), on `35b2179`. **Open**, but for the spinning loop.

**How it showed.** Three of four ran `reset`, and made new verdicts. The fourth came back, and nothing was final again. Some nodes' loops spun, and they reported a hung disk.

**Cause.** A reset keeps the network's id and keys, so the old history's certificates stay valid. A node follows any valid handover or lock that is ahead of its own.
The loop spun because the old era's ending was found in conflict at every turn, and each conflict asked for another turn.

**Fix so far.** A conflict that is known already asks for none. The halt remains.

| Option, none built | Why not, or why |
|---|---|
| Refuse a handover that contradicts the node's own final batches | Where the old history is the longer one, nothing contradicts it until the node has followed it |
| Refuse one while the node's own era is live | Any stall or restart opens the door again, and it does nothing for an old lock |
| Take a certificate that bears the node's own forgotten signature for a rival's | That is the very evidence by which a node finds that its disk went back, and a reset node that did not sign is misled all the same |
| Count resets, and refuse peers with another count | A wiped node has no count, and one operator's repeated command splits the network |
| A reset node believes nothing ahead of it from a peer until that has been seen in the new history, by an empty answer or a vote | The most promising. It needs a lasting flag in the signing record, and touches no other network |

**Tests.** `known_issue_a_handover_from_before_a_reset_halts_nothing` and `known_issue_a_record_that_was_left_out_of_a_reset_halts_no_one`, in `crates/node/tests/whole`.
The first runs in virtual time, so it would hang if a loop spun; we did not run it on the old code.

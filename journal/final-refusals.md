# A node gave the last word on what it did not know

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** three testers (models that wrote none of the code), and by reading for the same mistake.

## How it showed

The documents tell a client to stop at a 403 or a 422.

| Request | Answer | Truth |
|---|---|---|
| A block under a new producer key, to a node that is cut off | 403 | The others took it |
| A logged block, sent again after its key had changed | 403 | In the log |
| A logged block, to a node that caught up past 128 slots while it waited | 422 "too old" | Accepted |
| A seat's second motion, an approval, or a report in a dispute, to a node that lags | 422 | The others took them |
| A pending motion, sent again after the seat's next; a rotation, once in force | 422; 403 | In the log |
| A report on a slot that never held a block | 200 `late` | No such block |
| The third of three approvals, where two were needed | `counted` | Not needed |
| Any block, on a busy machine | `counted`, and then 404 from the same node | 21 of 720 on one core |

`approve`, `submit` and `move` likewise took one node's old state for the network's, and exited 2.

## Cause

Each answer came from the node's last state, with no evidence that this was still the network's. The keys checked were only today's. And the node's thread sends a receipt before it publishes the height.

## Fix

A wrong signature and a key that one has not heard of look the same, so the node must show that it is current.

| Option | |
|---|---|
| 503 if the last final height is old | Blind for as long as its threshold, which must exceed a 4.5 s height. A node that is replaying also has a fresh height |
| Refuse only if no handover can have come yet | Changes have 16 heights' notice, but motions, approvals and disputes have none |
| Wait for a height that is final after the request, and judge again (chosen) | No threshold, and one function for all five routes: `receipts::confirmed` |

It waits 250 ms first, since a node that was paused finalizes old heights from its socket's buffer. Then it waits for its present view to be shown. Without that in 5 s, the answer is 503.
This is evidence and not proof: a node that is fed heights late, at a steady delay, is behind by that delay. A tester showed it, and [a question to a quorum](old-heights-on-a-slow-link.md) has replaced the wait.

- What is in the log is a `repeat` under the key that it was logged with. Skipping the signature there would have been simpler, but would tell a forger 200.
- A 200 waits until the served ledger has the entry.
- A height's effects list the petitions that counted. They are not hashed.
- Commands that sign first wait for two new heights. `pending` does not, so it still works on a halted network.

A motion that is neither pending nor its seat's last is still a 422. The ledger keeps no ids of old motions, so the text says that the serial is used "by this motion or another".

## Tests

`crates/api/tests/http/lagging.rs` and `tests/cli/commands.rs`. The false `late` takes over 1,024 gaps in a shard's slots, so only a unit test covers it, beside the tester's two-minute script. My first test for the 404 aimed blocks at an era's last height, and passed without the fix: with the node and HTTP on one thread, the gap never shows.
The present one gives HTTP its own thread, and stalls the node's where it sends a receipt. It failed 3 of 3 without the fix.

## Cost

A 403 or 422 takes about a second and holds its connection, and a network without a quorum gives none. Commands that sign take about a second longer.

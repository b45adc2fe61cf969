# A hot shard's backlog was overtaken

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** the fault check on real machines ([four runs of four](real-node-faults-protocol-3.md#a-hot-shards-backlog)), and shown on four local nodes by a tester (a model that wrote none of the code).

**Cause.** Fifteen slots stood for 90 s, which they are only at a block every 6 s. At a block every 1.5 s, new blocks overtook a backlog of 22 s. They then filled the places, and the backlog got one.

**Fix.** The door [goes by waits](one-door-rule.md), and a backlog is overtaken only when it cannot keep its minute.

| Longest wait | Before | After |
|---|---|---|
| Simulated: 20 validators, heights of 4.5 s, a block every 1.5 s | 170 s | 53 s |
| Real: 4 validators, heights of 3.8 s, a block every 0.9 s for 150 s | 172 s | **91 s** |

**Test.** `a_hot_shard_keeps_its_minute_on_slow_heights` in `crates/testnet/tests/door.rs`.

## The second row stays late

A block holds one of its shard's eight places for three heights: one for the vouch, one for the approvals, and one before the next block can take it. So the shard carries 8 ÷ (3 × 3.8 s) = 0.70 blocks a second, and was sent 1.11.
Its 167 blocks need 238 s, and the last was sent at 150 s, so it waits 88 s in the best order. We measured 0.70 a second and 91 s, with waits that rise evenly.

The eight places are a rule of the ledger. Only more places would mend this, and [protocol 4 has them](spare-places.md).

# Costly shards made other shards late

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**Found by** a reviewer's simulated attack: 20 producers keep their data from 300 honest validators, and a third is silent. Honest shards' blocks waited up to 70 s.

**Cause.** Every block moved its shard's clock by 5 s, whatever it cost. A shard was set back only from its third bad block on, and a withheld block counted only after 140 runs.

**Fix.** A block is [charged for its lane time](one-door-rule.md#the-charge) as its answers come. On the seed that we compared, the longest honest wait fell from 64 to 43 s.

**Test.** `shards_whose_blocks_take_many_runs_do_not_hold_up_the_others` in `crates/testnet/tests/door.rs`.

**Left.** The costly shards' own blocks wait for minutes, good ones among them. They ask for more than there is: 20 blocks in 5 s, of 300 runs of 0.95 s each, are 1,140 lanes' work, and 600 are up.

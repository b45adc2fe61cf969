# `submit` ignored a second shard

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** reading. With a genesis file of one shard, a key that had gained a second went on sending to shard 0, and was not asked for `--shard`.

**Cause and fix.** Such a file counted as settling the shard. The command now reads the node's handovers before it sends the block. Our first try asked a current node before making the block, and a test
rightly failed: a block that is too long must be refused without a node.

**Cost.** A node that is catching up gets the block only once it is ready. One that has missed the handover unawares still gets it for shard 0, which the key holds.

**Test.** `submit_needs_a_shard_once_a_second_is_added_to_a_genesis_of_one` failed first.

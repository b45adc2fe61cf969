# A repeated `submit` logged a second block after its key had moved

Date: 2027-01-07 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code). A key submits slot 7 on shard 0, and a motion moves it to shard 1. The same command then took shard 1's slot 7 for good, though `submit --help` calls a repeat safe.

**Cause.** Without `--shard`, the command chose the shard that the key has now. It looked at former shards only if the key had none.

**Fix.** It reads the node's handovers first, and offers the block to each shard that the key has left. A node answers `repeat` there only if this key's block is in the log, and else `bad-signature`, so such an offer logs nothing. That was [wrong if the key returns](submit-as-a-key-returns.md).

| Option | Why not |
|---|---|
| Ask for `--shard` once a key has had two | It breaks a producer's script on the day of the move |
| Read the handovers only after a refusal | A key that is back on its first shard gets none |

**Tests.** `a_repeated_submit_finds_its_block_on_a_shard_that_the_key_has_left` and `so_it_does_if_the_key_is_back_on_its_first_shard`. Both failed before.

**Cost.** Without `--shard`, three more requests; and for each shard that the key has left, one execution of the block and a wait of one height.

# `submit` took the genesis file's word for a key's shards

Date: 2027-01-08 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code). The genesis gives a key two shards, and a motion takes one away. `submit` still exited 2 with "produces for shards [0, 1]".

**Cause.** The command presumed a shard from the genesis, and mended that guess case by case. It asked a node first only if the genesis gave the key none.
The guess also went the other way: a key that had gained a second shard kept to its first, even if the same command had logged its block on the other.

**Fix.** There is no guess. Unless `--shard` or a network of one shard leaves no choice, the command reads the current handovers first, and one function picks the shard from them.
One more case in the old branch would have mended only the first symptom.

**Test.** `submit_needs_a_shard_just_while_the_key_has_several`, which failed before.

**Cost.** A key that has gained a second shard now needs `--shard`, as the help always said. One that has two in the genesis hears so only once a node has answered.

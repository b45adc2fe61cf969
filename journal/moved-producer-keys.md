# `submit` called a key replaced that had only moved

Date: 2027-01-07 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A motion moved a producer's key from shard 0 to shard 1. `submit` signed for shard 0, and said that the key "has been replaced": 2 of 2.

**Cause.** It took the shard from the genesis file, and guessed the cause of the 403.

**Fix.** After a 403 it reads the handovers. If no shard was named and the key has one, it signs for that; otherwise it names the key's shards.
My first fix only named them, and the tester's script still failed: the help says that `--shard` is needed only for a key with several.

**Test.** `submit_follows_a_key_to_the_shard_that_it_has_moved_to`. Its half with `--shard` was seen to fail on the old code.

**Cost.** None.

# `submit` called a key replaced that had only moved

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A motion moved a producer's key from shard 0 to shard 1. `submit` signed for shard 0, and said that the key "has been replaced": 2 of 2.

**Cause.** It took the shard from the genesis file, and guessed the cause of the 403.

**Fix.** After a 403 it reads the handovers, and names the key's present shards. It does not sign for another shard by itself, since the slot was meant for this one.

**Test.** `submit_names_the_shard_that_a_key_has_moved_to`, which failed without the fix.

**Cost.** None.

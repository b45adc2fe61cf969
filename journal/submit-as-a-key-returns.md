# `submit` logged a second block while it looked for its first

Date: 2027-01-08 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code). A key moves from shard 0 to 1, and later back. Of 13 commands repeated around that handover, 2 logged a second block on shard 0 and exited 0.
Another exited 2 with "now produces for shards [0]". It took no fault and no proxy.

**Cause.** The [earlier fix](submit-after-a-move.md) looked for an old block by sending it to each shard that the key had left, and took a refusal for granted. If the key had come back meanwhile, the block counted.
A shard that had refused once was also never tried again, though a handover had ended the refusal.

**Fix.** It first reads the slot with `?current=true`, and sends the block to such a shard only if the slot is taken, where nothing more can be logged.
After a refusal it reads the handovers, and if there are new ones it chooses again from the start.

| Option that lost | Why |
|---|---|
| Trust the digest that the read gives, and send nothing | Another producer's command with the same arguments makes the same block. Only a node's receipt says whose key signed it |
| Check the era again just before sending | The handover can still come between the two |

**Tests.** `submit_sends_nothing_to_a_free_slot_of_a_shard_that_the_key_has_left` and `submit_follows_a_key_that_returns_to_its_shard_meanwhile`. Both failed before.

**Cost.** For each shard that the key has left, a read replaces an execution and a refusal. Where that slot is taken it costs all three.

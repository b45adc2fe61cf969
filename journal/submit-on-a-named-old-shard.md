# A repeated `submit --shard` failed after its key had moved

Date: 2027-01-07 · Kind: bug · Crate: cli · Status: stands

Found by a tester (a model that wrote none of the code). A key got shard 0 by a motion and then moved to shard 1. Repeating
`submit --shard 0` exited 2, though its block was accepted.

`find_shard` looked at a key's former shards only if it had none now. It now does so whenever the present ones do not include the one that is
named. The node takes the block there only if it is in the log, and otherwise the command names the key's present shard.

Test: `so_it_does_if_it_names_the_shard_and_the_key_came_by_a_motion`.

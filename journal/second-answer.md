# Commands believed a second answer because a first was current

Date: 2027-01-08 · Kind: bug · Crate: api · Status: stands

Found by a tester (a model that wrote none of the code). Behind a balancer with one cut-off node:

| Command | What it said | Cause | Fix |
|---|---|---|---|
| `explain SHARD/SLOT` | "waits for backers" with exit 0, or "no block" with exit 2, of accepted blocks | It asked for a current status, and then for the account | It asks once, with `?current=true` on the block's route |
| `submit` | In 2 of 8 runs, that a moved key produces for the shard that it had left | It took any node's handovers for all | It holds them to the era of a current status |
| `move` | "this serial is used" | It took any node's `next_serial` | The Rust client holds a validator's detail to the height of the motions that it has read |

The same mistake was in three more places, found by reading:

- `submit` chose its first shard by any node's handovers. After a move and a move back, a repeated command could make a second block.
- It could refuse a key for having two shards when it had one again.
- The commands for changes read motions and then handovers, so a motion that had come into force could be in neither. The list now names its era, and the client holds handovers to it. Later pages of the list are held to the first one's height.

| Option that lost | Why |
|---|---|
| A height in a block's account | The 404 has none |
| A height in a header of every request and answer | A proxy may drop it, as the tester's does, and every read would wait for the node that is furthest on |

Cost: `submit` without `--shard`, on a network of several shards, first waits for a quorum's answer. That is about a second, and in a halt it sends nothing until the log goes on. Two answers gained a key.

The stage that a command for changes prints after it has sent something is [mended apart](stage-before-the-receipt.md).

Tests: `explain_believes_only_an_account_that_is_itself_up_to_date`, `a_node_that_is_cut_off_gives_no_account_of_a_block_as_current`, `submit_takes_no_lagging_nodes_word_for_its_keys_shard`,
`a_client_takes_no_serial_or_handovers_from_before_the_motions_that_it_has_read`.

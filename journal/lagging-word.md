# Commands took a lagging node's word

Date: 2027-01-07 · Kind: bug · Crate: cli · Status: stands

Found by a tester (a model that wrote none of the code). With a node cut off, `verify --stakes` exited 0 with a slashed validator's whole
stake, `explain 0/2` exited 2 with "the log has no block" for a final block, and `pending` said "Nothing is pending" beside an open motion.

Only the commands that sign asked `/v1/status?current=true`. Going through all that ask a node:

| Command | Now |
|---|---|
| `pending`, `approve` without sending, `send` | They wait like `propose`. `Access::read` and `find_motion` are gone |
| `verify --stakes` | It asks first, three times at most, and exits 3 if the node is unsure |
| `explain SHARD/SLOT` | The same, unless the block is final. An unsure node's account of an open block is still printed, since in a halt every node is unsure and that account is what an operator needs |
| `verify SHARD/SLOT`, `explain V SHARD/SLOT` | Unchanged: a proof is true anywhere, and its lack was exit 3 already |
| `status` | Unchanged: it is about the node |

Behind a proxy, the node that is current need not give the next answer. So stakes and motions are held to its height, handovers to its
era, and a list of motions never goes back. [second-answer.md](second-answer.md) has what this missed.

Cost: about a second a command. In a halt `pending` lists nothing and exits 3 at its timeout; `/v1/motions` still answers.

Tests: `no_command_passes_off_a_lagging_nodes_state_as_the_networks`, `nor_one_that_a_proxy_picks_after_a_node_that_is_up_to_date`.

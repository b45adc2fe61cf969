# Two small faults of commands

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code), 2 of 2 times each. Both have since been mended: see [the first](submit-after-a-move.md) and [the second](explain-on-a-leaver.md).

| Steps | Effect | Cause |
|---|---|---|
| A key that a handover gave shard 0 submits slot 7. A motion moves it to shard 1, and the same command is run again | It takes shard 1's slot 7 | `find_shard` tries a key's former shards only if it has none now. It could look for the block there first |
| `explain 0/1` asks a node that has lost its seat | Exit 3, "catching up" | The node serves its verdicts, and not the other routes that the command reads |

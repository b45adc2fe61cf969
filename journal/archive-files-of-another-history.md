# Archive files of a history that was given up

Date: 2027-01-09 · Kind: bug · Crate: store · Status: replaced

**Found by** a tester (a model that wrote none of the code).

**How it showed.** After a continuation, a stopped node got single files back from a backup of the history that was given up. With the old `index.redb`, three
served verdicts got 404. With the old `tree` and `verdicts`, pages gave the verdicts that were given up.

**Cause.** Each file has checksums, but a start did not compare one's hashes with another's.

**Fix, for the index.** If the tree agrees with the journal, and the index's checkpoint has another hash for a part of what the journal covers, the index counts as
lost and is rebuilt. That reads one listing for each subtree of the two frontiers. `the_index_of_another_history_is_rebuilt` sweeps eight lengths, and was
denied verdict 20 without the fix.

**Open.** A frontier's hashes can be compared only where the tree has them.

| Case | Test |
|---|---|
| An index whose differing subtrees all end past the journal's verdicts looks like the node's own beside a tree that was cut short | `known_issue_a_much_longer_index…` |
| A shorter `tree` with its `verdicts` can look like an older backup of the same history, until a peer supplies the next verdict's path | `known_issue_the_tree_and_verdicts_of_another…` |

`restore` could compare that path with the last listing, and drop all earlier ones. That was not tried. It would leave wrong pages until a peer answers, and
drop listings that may be the last copy, so it needs its own sweep against rivals' backups.

# What root's `init` left in a service's way

Date: 2027-01-09 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), in the fix that gave root's files away.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an interrupted `init` and its repeat, the node exited with "Permission denied" | Only the files that were new in a run were given away | All of root's that have the node's names are, but no link. A new folder gets its owner before its name | `as_root_a_repeated_init…` |
| By reading: nothing was given on a volume that root owns and a group writes | The owner was taken for the node's user | The files get that group, with the owner's rights | `as_root_init_leaves_its_files_to_a_group…` |
| Two nodes were moved with `cp -a`, and rejoined. After a later power cut the network waited for good | Root had put a seal into its own folder. The service could not remove the copy, which accused the record at every start | A copy counts only if no original seal is of a later run | `so_does_one_that_the_node_can_neither…` |

The last hides no restore. A record from before that later run is behind its seal, and one from during it is behind its stamp, or comes with copies of both.

**Not chosen.** Root could take the service's id and need no giving at all. But it would lack that user's groups, and its way to a container's volume.
And `init` could put the record into the data folder when the key's is root's. That gives up the record's separate life, and would not mend nodes that exist.

**Cost.** None in a running node.

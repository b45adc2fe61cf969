# More archive files of another history

Date: 2027-01-09 · Kind: bug · Crate: store · Status: replaced

**Found by** a tester (a model that wrote none of the code). [The first fix](archive-files-of-another-history.md) compared hashes, and left the cases in which one file ends much sooner than the other.

**Fix.**

- Where the hashes cannot be compared, a start compares the blocks of the last 4,096 listings with the index. If the journal proves the tree, the index is rebuilt. Otherwise the tree is cut back to what the others confirm.
  So it is if both the journal and the index contradict it, which covers a longer foreign tree.
- Each proof from a peer is compared with the listings before it. Those that lead elsewhere are erased, and repaired as damage. The verdicts' bytes stay.

Comparing all listings would make one bad bit in the last of them cost a start minutes.

**Tests.** `the_index_of_another_history_is_rebuilt` and `the_tree_and_verdicts_of_another_history_are_not_served` took over the two expected failures, and sweep both ends of what was given up.
`those_that_look_like_an_older_backup…` has the peer's proof, with a restart after it. None was run on real processes.

**Cost.** A start with a sound archive reads about twice as many listings, a few dozen.

**Open.** Files with the same blocks in the same order, or with their own index, look like an older backup until a peer answers (`known_issue_nor_are_they_served…`). Refusing to read them until then would hide a last copy for good.
All three files from a longer history are still taken for the node's own.

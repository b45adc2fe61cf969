# A journal that still had the verdict

Date: 2027-01-10 · Kind: bug · Crate: cli · Status: stands

**Found by** CI on `883c6a98`. `no_network_is_continued_unawares_from_a_folder_that_has_lost_verdicts` empties a folder's file of verdicts, and expects `genesis --continue` to refuse that folder. Once, the command went on and said that nothing was lacking. That looked like a lost verdict.

**The test was wrong.** A verdict is lost with that file only once the journal has been pruned past it. Nodes do that within 16 heights of a snapshot, so the test waited for 16. But a node that leads this term or the next puts it off, for up to 32 heights. Among four nodes that is often.

- In 114 snapshots on 38 real networks, the first node pruned after a median of 1 height. Nine times it took 8 or 10, and once 18.
- We emptied the file in two folders that had not pruned yet. The command said that nothing was lacking, and it was right: the continued network served the verdict, also from nodes that had been wiped.

The failed run's folder was not kept, so this is the cause that fits its output. Its node said that it lacked verdicts while the copy did not, because the node had been started once more in between and could prune then.

**The change.** The test waits for 48 heights, and asserts all that it did before. Four tests in `continuing.rs` had the same wait, and now share it.

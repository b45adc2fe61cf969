# `check-executor` deleted a running node's downloads

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), by reading the wasm example.

**Cause.** Its `held` removed every unfinished download, and the check calls `held` in the node's folder.

**Fix.** A download locks its file, and `held` removes only those that are not locked.

**Test.** `another_instance_clears_away_only_downloads_that_have_been_abandoned`.

The same tester read that a hung node costs `wasm-follow` 15 s in every idle round. A node that fails now rests for ten times as long as its failure took, while there is another to ask.

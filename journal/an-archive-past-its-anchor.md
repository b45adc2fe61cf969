# A continuation's own node took the new history for a fork

Date: 2027-01-09 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), and [left open](a-file-that-its-own-folder-refused.md).

**Cause.** The folder's journal had lost verdicts that its archive still had. The anchor gave them up, and nothing could cut the archive back.

**Fix.** `genesis --continue` names those verdicts as a doubt. `init` then ends the archive of the anchor's own folder at the anchor, if the roots agree. Their bytes stay in the file. Any other such folder is told to `reset`.

The node's start could do this too. But a node that has lost its journal in the new history looks the same there, and would drop that history's verdicts. `init` is the operator's word that it has none.

**Tests.** `a_survivor_whose_archive_is_past_its_journal_follows_the_new_history` was an expected failure, on real processes. `an_archive_that_is_cut_back…` sweeps the length.

**Cost.** That node rebuilds its index.

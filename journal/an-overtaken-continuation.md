# The runbook emptied every node if the folder had gone on

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** Missing nodes returned after `genesis --continue`, and every folder got later heights. `init` then told each operator to reset. No ledger at the anchor
was left, so all waited for good, and no verdict was served.

**Cause.** A folder past the anchor is reset so that it can fetch from the anchor's source. Nothing knew which folder that was.

| Option | Verdict |
|---|---|
| Keep a copy of the ledger at the anchor, so that the file always works | It would give up the revived network's verdicts, without anyone's `--accept-loss` |
| Stop the source's node when the file is made | The command only reads, and may be given a backup |
| **Name the source in the salt, and refuse the file there once its folder is past the anchor** | Chosen. A key of its own would make earlier verifiers refuse the file |

**Fix.** On the source, `init`, `reset` and `node` say that the file is out of date, and change nothing. The runbook and the messages have the source go first. If others have
reset already, a new file from the source gives them all that it has.

**Tests.** `a_file_that_its_own_folder_has_overtaken…` and `nor_does_it_if_all_others_have_reset_for_it` play both stories to served verdicts. Both failed without the fix.

**Cost.** Such a file must be made again. If only the source has gone on, its operator moves the folder aside by hand.

The tester's script still fails as it is, since it keeps the refused file. It passes in both its forms once it makes a new one, as the refusal says.

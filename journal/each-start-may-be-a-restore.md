# Each start may be a restore

Date: 2027-01-10 · Kind: bug · Crate: node · Status: stands

It changes "`/health`" in [the owner's entry](one-owner-for-kept-bytes.md).

A tester (a model that wrote none of the code) restored four machines in turn, each once the last gave `/health` 200. With the signing record in the backup, that came within 2 s and before any file.
Two runs lost 55 and 56 of 60 accepted blocks. Restoring only `blocks/` lost 58.

## The cause

Only a folder without a mark withheld the 200, and a start dropped the mark only if the signing record was ahead of the folder or was a copy. These restores show neither.

## Can the restore be recognised?

`/health` also steers proxies, so a plain restart should not withhold it. Both ways were judged by reading, and neither was built.

| Evidence | What it misses |
|---|---|
| Peers show a signature that the record lacks | A validator leaves its mark with them as it starts to vote, so a snapshot from later in that run covers it. A slow validator is in no certificate. And a restore of `blocks/` alone leaves the record whole |
| The mark is far behind the folder's own verdicts | A whole snapshot has both in step. And an unpaid debt or an idle network holds the mark back with no restore |

So take a slow validator whose running machine is snapshotted at noon. In one case it is killed at noon, and in the other it runs until one and is restored. Its disk, its peers' marks and the certificates are the same.
In the second case it has lost an hour's files that others count on. Recognition would catch the tester's script, and leave this case to lose bytes.

## The fix

After every start a node counts as refilling until it has the files of its absence, from the mark on (`keeping/comeback.rs`). Only the verdicts since the mark must be read for that.
The wait ends early if each file that is left is lost or finds no room, or if their number has not changed for 60 rounds, which is two minutes. A folder without a mark waits as before.

## What it costs

- A plain restart gives 503 until the missed files have come. If any is missing, that is at least one round of 2 s. The restart of a whole network does so on all nodes at once. It was not measured at full size.
- A network whose blocks name no bytes does not wait.
- A restore of this kind onto a full disk, or one that gets no file for two minutes, gives 200 without its share. `missing_files` still shows the debt.

## Tests

`a_restore_that_the_disk_does_not_show_is_refilling_while_files_still_come` shows the wait and its end. Its first form failed with the fix too. It broke the peers' files while the node still ran,
and they most likely fetched its copies into memory and served those. `a_node_without_room_fetches_nothing_until_it_has_some` shows, unchanged, that a full disk does not wait.

The final test fails with the wait turned off. The tester's script lost 0 of 60 blocks, once with whole machines restored and once with `blocks/` alone.

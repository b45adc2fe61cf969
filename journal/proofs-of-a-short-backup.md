# A short backup's verdicts lost their proofs after a fork

Date: 2027-01-09 · Kind: bug · Crate: store · Status: stands

**Found by** reading, after [the salvage](salvaging-old-verdicts.md).

**Cause.** Such verdicts have only the backup's certificate as their proof. After `genesis --continue --forked`, the file refused every earlier certificate (rule A5).

**Fix.** The anchor lists the roots of those certificates that its folder holds, as `kept_roots`. They are part of the history's id.

**Test.** `a_short_backups_verdicts_keep_their_proofs…`, which failed without the fix.

**Cost.** Earlier verifiers cannot use a file with that key. It is there only if both things have happened. A certificate that the anchor's folder lacks is still refused.

## The other side's backup

A node has lost the verdicts and all hashes up to its peaks, and a backup ends inside the first peak. The node's files are then the same whichever side of an unknown fork the backup is from,
and a quorum has signed either. So it takes a rival's verdicts, or gives up its own in every network that never forked. We keep the first, since a fork is outside what P2 assumes.
`known_issue_a_rivals_short_backup…` shows it.

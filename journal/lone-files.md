# A lone record or journal of an early release passed for the original

Date: 2027-01-07 · Kind: bug · Crate: ordering · Status: stands

**Found by** the authors, who kept it as a limit, and a reviewer (a model that wrote none of the code), who asked for its test back.

**How it showed.** Two of four got only their 0.1.0 journals back from a backup, with plain `cp`, and upgraded beside a laggard while the fourth was down. They replaced a verdict.

**Cause.** A file that is written in place has [the times of an original](backups-in-place.md). We had concluded that nothing could see it, but that holds only for the file by itself. The files that were not written back still know better.

| Written back | What knows better | Before | Now |
|---|---|---|---|
| 0.2.0's record, beside its journal | The journal has all that the record forgot, and the node's later votes | Seen | Seen |
| 0.2.0's record, with its folder lost or copied | Nothing. But the folder's times show that it cannot speak for the record | Believed | Counts as a copy |
| 0.2.0's record and journals | `last-final`, if the node signed that. The stored verdicts | Seen by the first only | Seen by either |
| 0.1.0's journals | The stored verdicts | Believed | Counts as a copy |

| Option | Why not, or why |
|---|---|
| Doubt a record that was written long after its journal | Adds nothing where the journal is whole, and misses both written back |
| Doubt two journals that were written at one moment | So are those of a node that stopped just after it switched them, about one in 60, and all nodes switch together |
| Doubt a record unless its journal is an original too, and a journal that ends before the stored verdicts (chosen) | An original shows either only if its folder was moved, or it stopped while it fetched verdicts |

Our first version asked the index how many verdicts there were. That of 0.1.0 is discarded as the folder opens, so it said none, and real nodes still forked. The file itself is now searched.

**Tests.** `a_lone_record_is_no_original_beside_a_journal_that_is_lost_or_copied`, `a_lone_journal_that_is_written_back_is_no_original`, and for the first row `a_lone_record_that_is_written_back_beside_its_journal_is_not_intact`.

**Cost.** A node of 0.2.0 whose data folder was lost or moved upgrades like a copy: with all validators, or `trust`. The first start on 0.1.0's folder reads its verdicts once more.

**What no design can see.** 0.1.0 stores verdicts every 64 heights, and has no other file. If every lost verdict is newer than that, the folder is byte for byte the node's own at the backup, and only the journal's time is later.
A node that had been frozen before its last write leaves the same. That is a snapshot, [with its limit](stopped-quorums.md).

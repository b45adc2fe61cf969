# A restore that left `lock` alone passed for the original

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), 4 times of 4 on real processes.

**How it showed.** Three of four were restored from backups of 0.2.0 or 0.1.0 with `rsync -r --inplace`, and upgraded while the fourth was down. They denied a final verdict, and signed a rival.

**Cause.** A [restore in place](backups-in-place.md) was seen only by the time of the empty `lock`. So a folder counted as the original unless one file spoke against it.

**Fix.** It now needs evidence in its favour. A node writes one journal at every height, and its other journal, verdicts, tree and index every 64. A copy writes them one after another. So the newer journal must have been written over 0.5 s after every one of those.

| Option | Why not |
|---|---|
| Ask the key file as we ask `lock` | The next tool leaves that alone too |
| Compare only the two journals | A large file that is copied between them makes the same gap |
| Believe a folder whose journal has just begun anew, where times cannot tell | A backup that was made at such a moment forks. P2 ranks above the wait |
| Doubt every such folder | Each upgrade with a validator down would need `trust` |

**Tests.** `nor_is_it_if_the_lock_is_left_alone` and `a_backup_that_is_written_over_its_original_waits_too`. The tester's three scripts now get 503 on real processes, and three untouched folders of either release go on without the fourth.
The helper that gives unpacked files the times of originals touched both journals at once, as no node does. It now touches one.

**Cost.** A node of 0.1.0 or 0.2.0 whose last height came within 0.5 s of storing its verdicts upgrades like a copy: with all validators, or `trust`.
Sampled for 80 s on four running nodes, that held 0.9% and 2% of the time, and for one of three 2.8% and 5.2%. So does a node that was started again and saw no further height.

**What no design can see.** A tool that writes back only the files that differ, from a backup of the same 64 heights, leaves the node's own folder of that moment with a later time on its journal and record. A node that was frozen before its last write leaves the same. That is [a snapshot](lone-files.md).

**A first start that is killed.** The same tester saw in the code that a start rewrites the journal's last batch before it saves the record. A copy whose node was killed in between then had the times of an original.
A node that doubts an unsealed record now first writes to `lock`, which later starts take for a restore. The test is `a_copy_stays_one_if_its_first_start_ends…`, and it makes the journal's write by hand.
That mark failed on a folder without `lock`, and [a file has replaced it](killed-first-start.md). The cost of a restart has [an entry of its own](restart-in-a-pause.md).

# A second restore deleted the mark of a copy

Date: 2027-01-08 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), in 4 of 4 runs. **It is open.**

**How it showed.** Three of four were restored from backups of 0.1.0. Each first start was killed in its sync of the journal, and the restore was run again with `rsync -rc --delete`. They then signed a rival to a final verdict.
`rsync -a`, `-ac` and `-r` did no harm, nor did backups of 0.2.0.

**Cause.** The start had written the journal's own bytes again, which gave it the times of an original. The second restore left it alone, and deleted [the judgement](killed-first-start.md).

**No fix was tried.** Any mark in the folder can be deleted so. A start that leaves an early release's journal untouched until the record is saved might close it.

**Test.** `known_issue_a_copy_stays_one_if_a_second_restore_deletes_its_judgement`.

# A power cut just after `trust` halted the log

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), 3 times of 3. The [jump](left-out-of-trust.md) had brought it in, and no release had it.

**How it showed.** The trusted nodes were killed about a second after the jump. All four then came up, and terms failed one after another for good.

**Cause.** A node that joins saves the present view in its record, and votes in none below it. The jump's certificate lay in the journal's buffer, and was lost.
That had always been harmless, since a few failed terms reach any view that a record names. Now it was 200 million views away.

**Fix.** A node syncs its journal as it learns a jump, and so before its record can name that view. One node that has the certificate gives it to all.
Having such a record call for a jump by itself would also cover lost folders, but peers that are ending terms rightly refuse that.

**Test.** `a_kill_of_all_just_after_the_jump_halts_nothing`.

**Cost.** One sync. At first it was [one for each term](seeds-at-the-limit.md) between the jump and the first batch. If every node that learned the jump loses its folder in that second, operators must run `trust` again.

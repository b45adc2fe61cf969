# A first start that was killed at one write left an original in doubt

Date: 2027-01-08 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), while trying [the kept judgement](killed-first-start.md).

**How it showed.** One of four was down. The rest upgraded from 0.1.0 or 0.2.0, and each was killed between making `lattice-upgrade` and writing it. They then waited for intact nodes.

**Cause.** An empty file is the mark of a copy, and writing a file first makes it empty.

**Fix.** It is written under another name, synced and renamed. Killed at that write, networks from both releases now go on.

**Test.** `a_judgement_is_never_written_in_place`.

**Cost.** One more sync at that start.

# A closed folder stayed locked for a moment

Date: 2027-01-09 · Kind: bug · Crate: store · Status: stands

**Found by** the check `unit-tests`, once: `a_move_that_is_interrupted_after_any_file…` closed a folder, and could not open it again.

**Cause,** by reading. The lock belongs to the open file, and a child shares every open file until it executes. Another test was starting a shell.

**Fix.** A folder unlocks itself as it is dropped. There is no test of its own, and we did not measure how often it showed.

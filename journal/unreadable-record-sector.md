# One unreadable sector of the record stopped every start

**Found by** a tester (a model that wrote none of the code), 2 times of 2.

**Cause.** The record has two copies, each in a sector of its own, but the file was read whole.

**Fix.** Each sector is read alone, and one whole copy will do. If neither can be read the node still stops, since the error may pass and the record is worth more than the wait.

**Test.** `one_readable_sector_will_do`.

**Cost.** None.

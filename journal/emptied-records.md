# A refused `checker load` emptied the last record

Date: 2027-01-07 · Kind: bug · Crate: checker · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** The documented command, run twice, exited 2 because the network was not new. The first run's record was gone: 2 of 2. A list of URLs in UTF-16 gave a traceback and exit 1, which means a broken promise.

**Cause.** It opened its target before it asked the nodes, and read text in one encoding.

**Fix.** It asks first. The genesis file, keys and URLs may have a byte order mark or be in UTF-16.

**Tests.** `test_a_load_that_is_refused_leaves_an_earlier_record` and `test_files_read_as_windows_saves_them`, which failed without the fix.

**Cost.** None.

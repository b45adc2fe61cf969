# Runs of `client.py` in one folder got in each other's way

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

Found by a tester (a model that wrote none of the code). Of 400 runs, eight at a time and just after a handover, 53 died with `FileNotFoundError`.

All wrote `era.json.new` and renamed it. Each now has a name of its own. Reading the code showed two more races. A slow run could put an earlier era
over a later one, so it now looks first. And a run that found a later era in the file than its proof's called the proof false; it now fetches another.

There is no lock, which Python has in no portable form. A run that is overtaken between its look and its rename sets the note back, until the next run.

Tests: `SharedFolderTest` in `examples/test_client.py`.

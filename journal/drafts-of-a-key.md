# `rotate` left an old key that it did not name

Date: 2027-01-09 · Kind: bug · Crate: store · Status: stands

**Found by** two testers (models that wrote none of the code). P2 assumes that replaced keys are destroyed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an interrupted run, its repeat and the advised deletion, a hidden file had the old secret | Drafts had random names, and nothing removed them | A draft is named for its file, and making that file removes the others | `what_an_interrupted_run_has_drafted…` |
| By reading: after a rotation was given up with its history, the next named the unused key for deletion | It named whatever the key file had held | It names the file of the key that held the seat | `after_a_rotation_that_was_given_up…` |

`O_TMPFILE` would leave no draft, but not every file system has it. **Cost.** One listing of the folder for each file that a command makes.

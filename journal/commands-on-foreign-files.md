# Commands that destroyed files which were not their own

Date: 2027-01-07 · Kind: bug · Crate: cli · Status: stands

**Found by** testers (models that wrote none of the code), and the last three rows by going through every path that a command takes.

| How it showed | Cause | Fix |
|---|---|---|
| `reset`, run in another network's folder, deleted its verdicts and exited 0 | It opened the folder only for the lock | The key, the journal and the record must name one network and one validator |
| `--join` on another network's folder replaced its `handovers`, and then refused it | Handovers were saved before the journal's owner was checked | The owner is read first, through a view that cannot write |
| After two of four had rotated, `reset` erased everything and the network never started | Only the genesis keys can sign after a reset, and `rotate` says to delete them | It refuses if this validator has no genesis key, or fewer than `q` seats keep theirs, unless given `--undo-changes` |
| `rotate` said to delete a key that a second network still used | It never looked | It names networks whose records lie beside the key, and says to keep it. A record can lie elsewhere, so the plain message has a caveat too |
| A key on one line, given as `--config` or `--rules`, was printed | The TOML parser quotes the line | No quotation from a file that has a `"secret"`. Scenario files had the same flaw |
| `--data` on a folder with a user's `tree` or `verdicts` would overwrite or delete it | Any file of that name was taken for the node's | A folder with such files needs a node's empty `lock`, or a journal |
| `reset --data` on any existing folder would delete the record, and leave the real folder | An empty folder passed for a data folder | It needs the same marks |
| `--out` would overwrite and rename a user's `scenario.new` | That was the name of a draft | Drafts end in `.lattice-draft` |

`keygen`, `genesis`, `propose` and `approve` were sound: they create files, and never replace one.

A check of the validator's own key alone would not do for `reset`. Those who had not rotated would erase their histories before the first refusal elsewhere told
them that the network could not start. A node cannot know whether others kept their old keys, so it counts the seats whose keys never changed.

A folder is recognised by either of two marks, since damage may spoil any one file and must still be repaired. If both journals are lost, nothing says whose
the folder is, and it is taken for the node's own.

**Tests.** `tests/cli/foreign_files.rs` compares every file before and after each refusal. `tests/cli/repairs.rs` covers `rotate`, and `reset` after it.

**Cost.** A start reads the journals twice. A reset after rotations needs one more flag, and a folder restored with neither `lock` nor a journal is refused.

**Left at first.** A second tester (a model that wrote none of the code) found that any empty file named `lock` passes for a node's mark, so `reset` then deletes a user's `tree`.
That mark is what lets a node repair a folder whose journals are both spoilt. A magic number in `lock` would do for new folders, and released ones would need a journal's. It was [mended later](empty-lock-file.md).

# Review of folder labels, `init`, `trust` and the record's two blocks

Date: 2027-01-08 · Kind: review · Crate: store · Status: stands

**Reviewer:** a model that wrote none of the change. **Commit:** `6ad17f81`, against `37eef3be`. Everything here was read, and nothing was run for it. The drills' and other harnesses' calls of `init` were not read.

## Changed tests

| Test | Judgement |
|---|---|
| Eight tests of `tests/cli/rejoining.rs` on restores and failed first starts of 0.1.0 and 0.2.0 | Those that demanded a wait are covered as strictly: every such folder now waits, even with an original's times, on a first and a second start. Those that demanded that originals go on are looser by design, and remain as a known issue |
| `a_lone_record_that_is_written_back_beside_its_journal_is_not_intact` | Replaced by the first case of `trust_refuses_a_record_that_is_known_to_lack_votes`, which reaches the same check through a real run. As strict |
| `a_new_network_waits_for_all_validators_or_its_operators_word` | Its rule is gone by design |
| The two known issues of `foreign_files.rs` | Stricter: they now name the message, and try more commands |
| `a_reset_knows_its_own_folder_by_its_last_certificate_or_its_handovers` | It asserted the guess that emptied another's folder. Rightly replaced |
| `released.rs`: three nodes are trusted where they forged file times | Looser by design. The tests with all four nodes still upgrade with no operator's word |
| `a_restored_quorum_waits…` | As strict in the wait, and it checks more afterwards |
| The drill `reset` | The rival is made another way, and the demands are the same |

None is looser without need.

## The product

The order of the record's writes is sound. The block that a save overwrites is never the one that the last sync covered, and a record of 0.4.0, with both copies in the first block, is first saved to the second.
A label cannot be damaged into another owner's, and `--adopt` overrides none.

| | Finding | Effect |
|---|---|---|
| 1 | `init` looks for the key's seat only in the folder's handovers. After `genesis --continue`, a node that had to be reset has none. If it is a newcomer, or has deleted its retired key, `init` prints "Nothing to do" and exits 0 | A false success. With over a third of such nodes the new history never begins. The record names the seat, and so could say it |
| 2 | `trust` accepts a record whose own stamp or seal is the original file and counts more saves, as after `cp backup/record live`. That proves that the node ran after the backup, which is the case that its help forbids | A false word that the files could have refused. It is reported only as a copy |
| 3 | A node that has run `init` with one continued file, and is then given a sibling with another salt, is told that its record "belongs to" another network | Only a poor message. The way out is `reset` with the first file, which nothing says |

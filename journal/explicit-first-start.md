# A history begins with `lattice init`

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: stands

**Problem.** A node with no signing record is either new or wiped, and the files are the same. The rule was that a log begins when all validators answer and none knows
a height. That had two costs. A network that was wiped whole began again under its old id. And a new network waited for its last operator, so that launch day
needed `trust --accept-loss`, the disaster command. `reset` needed a state of its own, `Emptied`, on disk and on the wire, to opt out of the rule.

**Choice.** The operator says which it is. `init` writes the claim that test networks already used, and a quorum of such records begins the log. A missing record is always in doubt.

The command is then the one place where a slip forgets votes, so it refuses whatever files can contradict.

| What is left of a validator that has voted | How `init` knows |
|---|---|
| The record | It holds votes |
| The data folder | It holds a batch of this history |
| A damaged or reset record, or only its seal | The record counts as rolled back |
| Nothing | It cannot. That is a false statement, and counts as a fault |

**A hole in the first draft.** A node that is started before `init` makes a blank record, and `init` must accept that, since every reader of the old manual will do it. But a start also saved
a damaged, reset or deleted record as that same blank one. So one start made `init` forget what it had refused. Those are now saved as rolled back, which lasts through starts and copies
until the node has rejoined. `trust` refuses the same state, so one rule serves both commands.

| Option that lost | Why |
|---|---|
| A second `init` succeeds if nothing has happened since | It invites a line in a start script, which then runs on the wiped machine too |
| A flag of `node`, such as `--first-start` | It stays in the unit file |
| `keygen` or `genesis` writes the record | The first knows no network. The second runs on another machine, and a record that is copied counts for nothing |
| `init` asks the peers first | It would need the node's sockets, and silence proves nothing. A node whose peers know a height is in doubt anyway |
| An error for a key that has no seat | A newcomer needs no `init`, and setup scripts treat all operators alike. It says that there is nothing to do |
| One record file for each history | The old one would stay intact beside the new, and only for operators who do not name the file. With one file, both setups behave alike |

**A second hole.** `init` found a key's seat in the genesis file or the folder's handovers. But a history is continued just when folders are lost, and a key that had been rotated was then told that it had nothing to do,
although the quorum needed it. Under a continued genesis such a key now gets a record that names no seat yet, as a newcomer's does.

A reviewer (a model that wrote none of the change) found that one too, and two more. An operator who had run `init` with the wrong one of two continued files could go on only by a reset, so `init` now takes a record that was never used.
And a record that was written back beside a later stamp only counted as a copy, which `trust` accepts. It now counts as rolled back.

A tester (another such model) then continued a network twice from the same file, and ran the first result. The nodes rightly asked for a reset, which refused their records as another network's:
a record names only its history, and the second file does not list its sibling. `reset` now also takes a record that has this network's default name, or whose history the folder has followed.
Taking any record would let a wrong `--signing-record` empty another network's, and the record's sector has no room for a second id. Where neither shows, the error asks for the file that the node last ran with.

That tester also found that `init` never called the check of a folder against the anchor, and so passed a rival's handovers that the start then refused. By then the reset that it advised left a record which `init` refuses. `init` now makes that check first.

**`trust`** kept only its honest meaning, that a record has all its votes. `--accept-loss` is refused, not ignored: an old runbook gives it exactly where that statement is false.

**Cost.** One more command for each operator of a new network.

**Tests.** `tests/cli/init.rs`, on real processes, and `trust_refuses_a_record_that_is_known_to_lack_votes`.
With `strace`, `init` was also killed at each of its 32 writes, syncs, renames and unlinks. A second run always finished the job, or said that it was done, and the node then started without a warning.

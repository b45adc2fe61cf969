# `rotate` and `move` left a stale `.pub` file

Date: 2027-01-07 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), for `rotate`. Looking for the same mistake found `move`, and `propose --address` on the proposer's own seat.

**How it showed.** A fresh start takes a new genesis, which is made of public files. After a rotation it seated the retired key: the node exited, or ran on a key that may have been stolen. After a move it named the old address.

**Cause.** Only `keygen` wrote that file.

**Fix.** All three commands renew the `.pub` file beside the key, and beside its target if the key is a link.

| Question | Answer | Why |
|---|---|---|
| Whose is the file? | The operator's, if it holds a key of the operator's files, or one that the seat has had since it last changed hands | A name proves nothing. The second part mends a file that an earlier release left stale, whose key is deleted |
| When does `rotate` write it? | Once the key is in force, and before the key takes its name | A run that is killed in between is finished by the next. In the other order the next would rotate again |
| And `move`? | Once the motion has passed, or when it finds the seat at that address already | The second finishes a killed run, and follows a move that others made |
| If it cannot be written? | The command says so, and succeeds | The change stands, and keys are often mounted read-only |

**Test.** `rotations_and_moves_renew_the_public_key_file`, with links, a stranger's file and a killed rotation. On four processes, two rotations, a move and a new genesis now give a verdict. Before, the rotated nodes exited.

**Cost.** None. A key file that serves two networks has one public file, which follows the latest command.

# The fault simulation took its excuse from the nodes

Date: 2027-01-07 · Kind: bug · Crate: faultsim · Status: stands

**Found by** a reviewer (a model that wrote none of the code).

**How it showed.** By reading. After a lost record, verdicts were owed only if over a third of the nodes said that they were ready, and a node stayed in doubt until it said so. A bug that kept nodes unready would have excused itself, and had `trust` played over it.

**Fix.** `checks/losses.rs` keeps an account from the plan alone. A machine has joined if it has run since the first start, or has had 20 s beside a quorum on good links and disks. A wait is excused only if that account allows it.

| Option | Why not, or why |
|---|---|
| Count only machines that never crashed | Excuses every plan that restarts all in turn |
| Count those whose votes were seen | Still the product's word: a node that cannot join does not vote |
| The plan alone | Looser than before wherever nodes join in bad weather or sooner |
| The plan, and nodes' claims only to take an excuse away (chosen) | Stricter than either |

**Test.** `nodes_that_never_say_they_are_ready_excuse_nothing`. No trace changed.

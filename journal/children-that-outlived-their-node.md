# A worker's children outlived its node, and a full pipe hung a worker

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code). The pipe and the case of `SIGKILL` were [known](leads-on-workers.md).

**How it showed.** A node got `SIGTERM` while its lane was busy, and a process that the executor had started lived on. An executor that printed to a full pipe got good blocks rejected.

**Cause.** Only the node ended a worker's group, in a destructor that a busy lane's thread never ran. Workers wrote straight to the node's output.

**Fix.** A thread in each child waits for the node's end of their socket to close, and then ends its own group. That covers `SIGKILL` too. The kernel's signal at the parent's death is now `SIGCONT`, so that a stopped worker wakes to do so.
Children write to pipes that the node always drains. It drops what exceeds 4 MiB.

**Tests.** `a_spinning_worker_and_its_helper_end_with_a_node_that_is_killed` and `output_is_passed_on_and_a_full_or_closed_pipe_holds_no_writer_up`.

**Cost.** A sleeping thread in each child, and up to eight in the node. A child's last lines can be lost as the node exits.

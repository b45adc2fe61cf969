# Root's commands locked the service out

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), in 0.5.0. Root's `rotate` made a key that the node could not
read, since the old one was lent by an ACL. Root's `init` left files that the node could not write. Each halted a network.

**Cause.** A new key got the old one's owner and mode, but not its ACL. New files in a data folder were their maker's.

**Fix.** The ACL is copied too. When root runs `init` or `reset`, the files that it makes in the data folder and beside
the record go to the data folder's owner.

Dropping root's rights instead would also choose the record's default place as the service does. But it would break a
node that runs as root in a folder that another user owns, as is common with containers.

**Tests.** `a_new_key_is_lent_to_whom_the_old_one_was`, and `as_root_init_and_reset…` in `.ci/checks/as-root`.
**Cost.** None.

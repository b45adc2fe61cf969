# A machine id that was new at each boot made every record a copy

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), twice.

**How it showed.** After a power cut all four nodes were up with every file untouched, and waited for `trust`.

**Cause.** A record names `/etc/machine-id`, so that a disk's snapshot shows on another machine. On a read-only root systemd mounts a new id at each boot.

| Option | Why not, or why |
|---|---|
| Drop the id | Snapshots that are restored to new machines, the usual way in a cloud, would show only to peers |
| Use it only if its file is older than the boot | The same, on every machine that has not yet been rebooted |
| Leave out an id that is mounted by itself, in memory or on an overlay (chosen) | Those are the ways in which it does not last |

**Fix.** Such a machine saves its record as the commands do, without the id. A record that names the id is still compared with it, so an upgrade within one boot keeps its record.

**Test.** `a_machine_id_that_is_new_at_each_boot_makes_no_record_a_copy`.

**Cost.** Where a lasting id is mounted into place, a snapshot on another machine shows only to peers, as in a container.

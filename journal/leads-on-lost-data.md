# Leads on lost data and halts

Date: 2027-01-07 · Kind: review · Crate: store · Status: stands

Testers (models that wrote none of the code) left these untried on `35b2179`. Each has now been tried.

| Lead | Outcome |
|---|---|
| A journal of protocol 2 with no record counts as intact | [A bug, mended](released-backups.md) |
| The record lies beside a key's link | [A bug, mended](old-records.md) |
| `--join` on another network's folder | [A bug, mended](commands-on-foreign-files.md) |
| A container has no machine id | True: its snapshot shows [only to peers](old-records.md). An id that changes was [a bug](machine-id-at-each-boot.md) |
| Stale pages in `handovers.redb` | [A bug, mended](lost-index-writes.md) |
| Losing `verdicts` and the index after a hole is filled | [A bug, mended](repairs-that-overwrite.md) |
| The rest after a write, and the stretch after hours of waiting | [Bugs, mended](stalled-syncs.md) |
| An upgrade with a dispute open | `lab.upgrade` and the stored folders of each release do that; see [the upgrade](upgrade.md) |
| Disputes under power cuts | The fault simulation draws them together, and judges each verdict. Not tried on real disks |
| Rival histories | Bugs, after [`reset`](left-out-of-a-reset.md) and [`trust`](left-out-of-trust.md) |
| Rolling upgrades | No two releases share a protocol. So only the steps could be tried: four real nodes restarted in turn on one build, with a verdict while each was down. Nothing found |
| IPv6 | Four real nodes on `::1`, with restarts in turn, a wipe, and a kill of all. Nothing found |
| Hosts with several addresses | The same, with every datagram sent from another address than the genesis names. Nothing found |
| `RLIMIT_FSIZE`; a passing read error on the key or genesis | [Bugs, mended](nodes-that-could-not-start.md) |

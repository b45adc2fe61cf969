# A backup could not give back lost verdicts

Date: 2027-01-09 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), in 0.5.0. All four nodes lost the start of `verdicts` and
`tree`. One was started on a backup that had it all. It never caught up, and no one was repaired.

**Cause.** The damaged asked for pages proved in their own, larger tree, which the backup lacks. The backup asked for a
page that continues its tree, which needs the hashes that they had lost.

**Fix.** Once peers refuse, a node also asks for the page proved in the tree that ends where the damage does. It takes
the lower part of the audit path from that, adds the upper part from its own sound hashes, and checks the result against
its own root. No message changes. No peer says how long its archive is, so each round that all refuse halves the request.
A backup thus also gives what it has of a longer loss.

Each listing has 8 bytes of its tree's root, which would have checked the shorter proof directly. That is too few to
hold against a liar.

**Still open.** If the verdict just after the backup's last is lost everywhere, the backup's node does not catch up.
Its verdicts reach the others, after which its folder can be set aside.

**Tests.** The two `a_backup_gives_back…` tests in `crates/node/tests/whole/damage.rs` failed before the fix.
`a_shorter_archive_supplies…` in the store sweeps places of damage, and forges each page.

**Cost.** A second request in flight, while a repair is refused.

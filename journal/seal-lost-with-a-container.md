# New containers lost every seal, and the network waited

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), 3 times of 3. It came with [the seal](missing-stamp.md); 0.3.0 went on.

**How it showed.** Each record was a single mounted file, or was named through a link that each deploy made anew. After all containers were made anew, every node called its record a copy.

**Cause.** The seal went into the first folder that could be written. That was the link's or the mount's, which did not last.

| Option | Why not, or why |
|---|---|
| Always seal in the data folder | Losing or restoring that folder would then put a whole record in doubt |
| Seal in both | The same for a restored folder, whose seal is a copy |
| Follow the link, and use the data folder only for a mounted file (chosen) | A file lasts as long as its folder, unless it is a mount |

**Fix.** As chosen. `statx` says what is mounted, also from the same device. A stamp that an earlier release left in another place is read at the first start and then deleted, since it would never be made anew.

**Tests.** `the_seal_outlives_the_folder_of_a_link_to_the_record` and `what_is_mounted_by_itself_has_no_folder_of_its_own`. A real mount needs root, so only the tester's script has tried one.

**Cost.** A mounted record is in doubt once its data folder is lost, as one in a read-only folder already was.

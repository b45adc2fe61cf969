# A move did not mend a stale key in a `.pub` file, nor a rotation a stale address

Date: 2027-01-08 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** 0.3.0 rotated a key, and this release moved the node. The file kept the retired key, and a genesis made of it refused the node. Likewise `rotate` kept an address that 0.3.0 had moved away from.

**Cause.** [The renewal](stale-public-files.md) applied only the command's own motion to the file.

**Fix.** It also writes the seat's address, after all moves that have passed, and puts the present key in place of a retired one.

**Option that lost.** Always writing the command's key. A `move` that began before a rotation ended would put the old key back.

**Test.** `a_move_mends_a_stale_key_and_a_rotation_a_stale_address`.

**Cost.** A rotation replaces an address that was edited into the file.

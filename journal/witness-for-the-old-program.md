# Nodes that went back to the old program could hear no witness

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** reading, and listed with no test. A snapshot from before an upgrade brings back the old program too. We ran it
on real processes: three of four went back to 0.5.0, and the upgraded witness started 15 s later. A served verdict was
replaced, both after a switch and after a plain restart on the new release.

**Cause.** Links and letters are sealed with the version of the messages.

**Fix.** The old program cannot change, but in its hold it calls every silent seat. A node whose log stands still now
answers such a call under the old seal, with the newest certificate of the caller's era (`courier/released.rs`). The old
nodes then meet their forgotten votes, and stop. Neither run replaces the verdict now. A reviewer had proposed to rotate
keys at each switch, which would rest on every operator keeping them off the snapshot.

**Test.** `a_witness_shows_a_caller_of_the_last_release_the_newest_certificate_of_its_era`, on the old release's bytes,
and `python -m lab.switching.relapse`, on the real 0.5.0.

**What stays.** Those nodes run the old hold, with its forks (`drafts.md`). The witness must be at an address that they
know. Releases before 0.5.0 have no hold at all.

**Cost.** One small file speaks an old version, and the next release must add its own.

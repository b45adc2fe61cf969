# A rival's certificate took a node's lock away

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** `a_rival_of_about_the_same_length_replaces_nothing`, once the simulation no longer excused the conduct of a
node that a fork had left behind. That node voted to finalize view 175, and later notarized a batch that passed it over.

**Cause.** A node takes the newest certificate as its lock when it joins. If that proved to be a rival's, it dropped the
lock, and had none.

**Fix.** It goes back to the lock that it started with or last voted for. It still has none if it was restarted with the
rival's lock on disk. All this needs a fork first.

**Cost.** None.

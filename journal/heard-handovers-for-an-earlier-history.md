# A follower showed an earlier history only its stored handovers

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes and two followers.

**How it showed.** A quorum went back to snapshots from before a rotation and a continuation. The only witness was a follower behind a follower that had lost its folder. A served verdict was replaced in 2 of 2 runs.

**Cause.** `testimony_until` had its own list of handovers, without those that the follower had only been told. The anchor's certificate cannot be checked without them, so nothing was sent.

**Fix.** Both kinds of testimony take their handovers from `Heard::handovers`.

**Test.** `an_earlier_history_is_shown_the_handovers_that_were_only_heard`.

# A follower could not pass a gap that included its own last verdict

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code). A follower was stopped with 3 verdicts, and all validators then lost verdicts 0 to 8. It served no new one afterwards.

**Cause.** Before it passes a gap, a follower checks that the later tree begins with its own verdicts. For that it asked for its last verdict with a proof, though the hash is enough.

**Fix.** It asks for that proved hash, with `/v1/history?leaf=true`.

**Cost.** Once it is past the gap, a page that reaches into the gap gets 503, where it used to end with the follower's last verdict.

**Tests.** `a_follower_passes_a_gap_that_includes_its_own_last_verdict` sweeps where it had stopped, and fails if the verdict is demanded too. `nor_does_such_a_gap_hide_a_rival` guards the check. The tester's case passes.

**Open.** If the hashes are lost too, the follower stays behind (`known_issue_a_follower_passes_a_gap_whose_hashes_are_lost`). Nothing then tells the later tree from a rival's.
It could keep its own verdicts under their old certificate and go on unchecked. That was not built, since it could serve both sides of a fork.

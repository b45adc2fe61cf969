# An outage during a backlog's first fetch got the whole backlog rejected

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: replaced

**Found by** a tester (a model that wrote none of the code), on four real nodes. It is older than [the fix for absent nodes](time-that-a-node-missed.md), whose tests had no shared line.

**How it showed.** Ten good blocks came on a line that needs 10 s for each, and the validators could not reach each other for 10 s. Nine were rejected at 48 to 62 s. A node that was paused alone passed on as many, and was outvoted.

**Cause.** A fetch's share of the line was counted in the log time that its node witnessed, while the store went on in real time. The first fetch thus seemed to need 1 to 4 s, and the crowd behind it was given twice that.

**Fix.** If a successful fetch took over 1 s more than its node witnessed, the rest counts as its share too (`Need::share_unwitnessed_time`).

**Test.** `no_absence_makes_a_shared_line_look_quick` sweeps the moment and length of a pause, a cut and an outage of all. Without the fix, 88 of its 1,764 stories had a pass. With it none has.
The tester's outage, and its pause of all nodes, then had no pass on real nodes, in one run each. A second tester's run of the outage had none either.

**Cost.** A fetch that ended during a pause counts as long as the pause. If the store then hangs, the blocks that were waiting each get up to 30 s of their line, and are rejected later.
A tester (a model that wrote none of the code) measured that on four real nodes, which all paused for 20 s during a good fetch of 8 s. Another shard's eight missing blocks took up to 191 s, against 75 s before the fix and 69 s without the pause.
With an outage of 10 s, four took 71 s against 58 s. The whole pause becomes the yardstick, and each of `k` hanging fetches must get twice that at a `k`-th of the time.
`known_issue_a_pause_during_a_good_fetch…` takes 179 s in log time, and bounds it at 190 s. The fix stays, since a wrong verdict is worse than a late one.
Left to try: have the source's own process time each fetch, which helps where only the node paused, and let the unwitnessed time count only within the fetch's shard, which needs a sweep of lines that shards share.

**Left.** The same sweep showed that a node can swamp its line when it first meets a backlog while it catches up, after a restart too. By the code, the time that it missed counts as a wait for places, so the crowd begins before the first answer.
Counting that wait from the node's return would probably mend it, but would delay rejections after each absence, and was not tried. It takes a log that went on without the node, so others can outvote it.
`known_issue_a_node_that_catches_up_on_a_backlog…` bounds it at 5 of 12 stories.

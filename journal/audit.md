# What the audit reads, and what it excuses

Date: 2027-01-05 · Kind: decision · Crate: testnet · Status: stands

Figures are from one machine with 32 virtual cores, at CPU share 0.01, with the plain rules.

## Comparing 900 nodes

P2 says that a verdict is the same on every node. The direct check is to read all verdicts from all
nodes. With 900 validators a routine verdict is 248 bytes of JSON, but a dispute with 884 reports is
243 KB (`lattice run steady --duration 45s`).

| Option | Cost | What it misses |
|---|---|---|
| Everything from every node | 447 MB for that run's 300 verdicts with 2 disputes. By the same sizes, about 19 GB for the 117 disputes of `storm`, if each has 640 reports. | Nothing, at that moment. |
| Summaries without reports from every node | About 250 bytes a verdict and node | Any difference in the reports. |
| Each node's proof of its last verdict, 8 random verdicts from each, and 3 nodes whole | 171 MB and 2.3 s in that run. It follows the share of disputes, not the run's length. | A node whose tree is right but which serves a wrong body for an unsampled verdict. |

Only the third was built. The first two costs are sums of measured sizes. I expected the third to be a
few megabytes. It was 171 MB because that run's last verdict happened to be a dispute of 179 KB,
which all 900 nodes then served.

None of the three shows that a verdict *changed*. So the client does not fetch the history at the end.
It fetches new verdicts once a second, with proofs, from a random node. That run's 300 verdicts came
with certificates of 47 different heights. Each root must match the recorded history, and so must
every node's root after the drain.

## P5 across an outage

"Within 60 s while a quorum is up and connected" has two readings: 60 s of quorum in total, or 60 s
in one stretch. The second lets every short outage restart the clock, so that a network with a
one-second outage each minute would owe nothing. The audit uses the first, and gives no grace for
restarting or catching up. The system meets it, but not by much. With 30 validators, the longest wait
in `small-chaos` was 66.7 s, of which 23 s were outage. In `small-third-down` it was 64.0 s, of
which 12 s were.

On one machine, outages come from the scenario alone, and from processes that were seen to be killed.
Counting every node that times out as down would have been simpler, and is what `--hosts` has to do.
But then an overloaded network would excuse itself.

## What I had missed

The first audit checked P3 and P4 only against the reports inside verdicts. An undisputed verdict has
none, so a ledger that ignored an objection, or counted a checker twice, would have passed. The
client already read every counted report for `estimate_shift` (10,772 in those 45 s). It now records
each block's first objection and any second count.

Which of two versions of a report came first is still invisible to a client that only watches.

## Which reports are lies

P6 needs the audit to tell a liar's report from a measured one. Each rule below replaced the one above it.

| A slash is excused for | What was wrong with it |
|---|---|
| A backer of a bad block, or a member of a lying group | In `chaos` it blamed three liars who had been drawn to back on a branch that lost, and were counted in another role. |
| Also any quick vouch whose time ends in 777 | One measured vouch in 1,000 ends so. |
| Also such a vouch only within 10 ms of the planned claim | The first rule still stood beside it. Any backer of a bad block was excused, and so was a false objector's real timeout: in `upgrade-wave`, that of 60 validators in 900, which also hid it from `honest_objections`. An equivocator's true report was excused too, and slashes on other clients' blocks were not read at all. |
| Only the planned reading, to the microsecond, or a scaled one | A measurement can still hit that one microsecond. |

A made-up time follows from the plan and the report's own ratio, so the last rule needed no new mark,
and older records pass it. The checker cannot work out the plan without copying the random number
generator, so a run writes the claims down.

The checker's `approvals` first asked for `checkers` reports in the checker's role, and failed on 27 of
87 blocks of `small-chaos`. The check was wrong: a spare backer that has yet to vouch can be drawn to
check too, and its one report fills both seats. It now counts the approvals logged after the backing.

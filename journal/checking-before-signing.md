# Checking before signing

Date: 2027-01-06 · Kind: decision · Crate: execution · Status: replaced

## The problem

`8a24b84` slashed honest validators in four ways. In `modest-upgrade` a new machine's probe bias can cancel its step in
speed, so the old trim stays (about 1% of seeds). In `noisy-upgrade` one run is simply far off (34 slashes on 200 seeds).
A flipped bit became an `invalid`. A node with the wrong executor was slashed within 10 s.

## What a prototype had shown

It checked every vouch, and any other reading 1.4× from the counted reports, on two short accepted blocks of the same shard.
Cells are honest slashes, then the worst headroom.

| 200 seeds unless stated | `modest-upgrade` | `noisy-upgrade` | Extra lane time |
|---|---|---|---|
| `8a24b84` | 2; 0.98 | 34; 0.85 | |
| The prototype | 0; 1.41 | 0; 1.23 | 7%, 29% |
| Backers check only when unsure | 0; 1.35 | 0; 1.16 | 1.4%, 12% |
| Checking on other shards' blocks | 0; 1.28 | 0; 1.08 | 7%, 30% |
| Only running the block again, 40 seeds | 0; 1.11 | 0; 1.01 | 3%, 24% |
| Checking only after a probe step, 40 seeds | 0; 1.02 | 5; 0.90 | 17%, 21% |
| A change detector on trims | 1; 0.98 | 30; 0.84 | none |

Over five more factors and two shadings, 1,400 runs each, slashes went from 6 and 137 to none. Checking every vouch added
0.3 s to the undisputed median. Liars could poison its anchors, which made 1,151 honest validators suspects, until it took
only blocks on which three-quarters agreed. Its remaining outliers fell in the first two slots.

## A backer has something to compare with after all

"Only when unsure" looked like the answer, but the worst upgrades are just those with no probe step to be unsure about. By
arithmetic about 2 seeds in 1,000 would still fall under 1.25. Checking in idle time would only narrow that window. I built neither.

What costs nothing is the block's own units. If the last five accepted blocks took the same time for each unit, this one's
time is foretold, for a backer as for anyone, and no report on the block can change the forecast. It only decides whether to
measure again, so an executor whose units mean nothing loses speed and not safety: its backers check every time.

| First build, 200 seeds | Slashes; headroom | Checks, of lane time |
|---|---|---|
| `modest-upgrade` | 0; 1.57 | 1.2% |
| `noisy-upgrade` | 0; 1.22 | 11.6% |
| Uneven units, so every vouch is checked; default noise, 48 seeds | 0; 1.55 | 14.9%, and about 0.6 s on the median |

[noisy-lanes.md](noisy-lanes.md) has what then raised the second row.

## What I got wrong

**Invalid blocks.** Every `invalid` first cost an anchor and a second run. I thought that the fast third would pay and the rest
be spared, since a report is safe once more than `n − q` agree. But lanes see the log half a second late, so nearly all paid.

| Three invalid blocks a minute, mean of 24 seeds | From submission: p50, p99 | Checks |
|---|---|---|
| `8a24b84` | 4.1 s, 4.9 s | |
| Everyone checks until `n − q` agree | 5.6 s, 7.2 s | 20.4% |
| **A machine that has never erred takes ten objections instead** | 4.7 s, 5.7 s | 5.4% |

This is a real hole, though a small one: ten liars who give up stake on the very run in which a machine first fails can
catch it. A fingerprint of the wrong result in the report would close it, and would change the signed report.

**Anchors fed on themselves.** I took an anchor's length from the reports' estimates. When most lanes check, those come from
earlier anchors, and errors compound. The prototype had used time ÷ probe, and I had thought that equivalent.

| A third claims 0.55× the truth; uneven units, jitter 0.12; 4 runs of 20 minutes | Shift | Good rejected | Honest suspected |
|---|---|---|---|
| Lengths from reported ratios (`d652bdf`) | 1.50 | 304 | 669 |
| **Lengths from probes and trims** (`e5238b7`) | 1.08 | 0 | 52 |

**Two bad anchors could have stopped a shard for good.** Every lane picks the shortest, fails it, and then needs an anchor for
each approval, so no new block is ever accepted. I saw this by reading. A lane that has failed now varies its choice.

**The first blocks.** Liars who wait for an outlier came to a headroom of 1.01 at a jitter of 0.12. I guessed checkers with no anchor yet,
and made them wait for one, which costs no time that I could measure. The headroom stayed at 1.02: six of the seven reports beyond 1.75× were
by *backers* in slot 0, and the seventh was in slot 0 too. They have nothing to compare with, so this stays a limit.

## With and without, on `96059c5`

| | The check switched off | On |
|---|---|---|
| `modest-upgrade`: slashes; headroom | 0; 1.02 (48 seeds) | 0; 1.55 (1,000) |
| `noisy-upgrade` | 7; 0.88 (48) | 0; 1.22 (1,000) |
| `faulty-machines`: slashes | 17,360 (8) | 0 (32) |
| `steady`, mean of 16: undisputed p50; disputed p99 | 2.70 s; 8.23 s | 2.70 s; 8.36 s |
| Invalid blocks, from submission: p50; p99 | 4.08 s; 5.17 s | 4.76 s; 5.74 s |

Over five more factors and two shadings, 48 seeds each, no one was slashed, and the worst headrooms were 1.54 and 1.29.

## Smaller choices

- Anchors are in the planner, not the hashed state. They would be about 23 kB to hash, and no verdict needs them. The price is
  that a restarted lane may have none, so an untested lane holds an objection for up to 8 s.
- An unfinished run is repeated only if its units say that it should have been short. A producer who can underprice units can
  thereby double the lanes' work on its block. Not repeating would leave a passing throttle to the probes alone.
- Back-off counts in log time, which comes with the agenda. The lane needs no clock, and waits stand still in an outage.
- A long `begin` cannot be stopped without moving the executor to another thread, and an abandoned thread would burn on. So
  `begin` is timed, and long preparation gets a method, `load`, that runs in slices.
- I widened C6's slack to 1.75 to spare the 3 in 1,080 upgraded machines that a correction gets suspected. That let a ratio
  of twice the probe's go unflagged, so I put it back.

The tables in docs/calibration.md were first taken with commit `96059c5`, and those of the upgrades and attacks again with `ad6d511`. There `modest-upgrade`'s undisputed median was 2.7 s, as without checks. On `ad6d511`, 20 seeds with the checks cut out all gave 2.625 s, and with them 2.625 or 2.7 s.

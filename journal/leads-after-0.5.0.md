# The 67 leads that 0.5.0 left

Date: 2027-01-09 · Kind: review · Crate: docs · Status: stands

A reviewer (a model that wrote none of the code) collected these from the journal and the code. None was among the known issues.
"Mended" rests on the runs of the entry that is named. "Not tried" means that we know of no attempt to reproduce it, so it may be a bug.

| | Lead | State | Evidence |
|---|---|---|---|
| 1 | A quorum that goes back by one view forks | Mended | `drafts.md` |
| 2 | So do snapshots between a view's two votes | Mended | `drafts.md` |
| 3 | Continuing takes the rival line from the witness's folder | Mended | A held line is no longer notarized: `drafts.md` |
| 4 | Nothing tells the witness's folder from a laggard's | Mended with `--ask` | `what-accept-loss-accepts.md` |
| 5 | Folders of one height differ in a served verdict | Mended | `continuing-a-live-network.md`, `served-before-its-certificate.md` |
| 6 | A witness joins the laggards and votes for the rival | Mended | `drafts.md`, by its sweeps |
| 7 | One lost folder beside a mounted record forks | Mended | For up to 24 eras: `ends-of-eras-in-the-record.md` |
| 8 | A witness at an unknown address needs over 3 s | Mended | It needs a second: the same entry |
| 9 | A flood of strangers keeps such a witness unheard | Partly mended | Unless keys have changed: `credentials-in-a-flood.md` |
| 10 | Fewer than `q` seats may have the history | No loss found | Mostly by reading: `leads-on-recovery.md` |
| 11 | Old verdicts split over two generations of leavers | No bug now | `leads-on-recovery.md` |
| 12 | Damage to the last batch passes for a torn write | Partly mended | Continuing refuses such a folder: `leads-on-recovery.md` |
| 13 | The outside check left out lost writes and the operator's tools | Partly tried | Testers ran both: `served-before-its-certificate.md`, `reset-of-another-seats-folder.md` |
| 14 | Censors get a good block rejected if no voter finds the answer | Mended but for chance | `censors-beside-the-canvass.md` |
| 15 | Liars use up a voter's 12 refusals | Mended | By a unit test only |
| 16 | P7 broke in 55 of 2,000 drawn attacks | Open | Traced, and an attempt failed: `noise-beside-a-liar.md` |
| 17 | Liars who left and liars who came add up | Mended | `a-blocks-judges.md` |
| 18 | An election passes through sets with too many liars | Partly mended | For elections of one motion: `elections-in-parts.md` |
| 19 | Two quick elections can be combined | Open | A case of 18 |
| 20 | A lane is benched on a block that was open at the upgrade to 0.5.0 | Open | `lies-that-cost-no-stake.md` |
| 21 | A follower's upstream forges a receipt, or causes a false 404 | Partly mended | The 404: `denials-by-laggards.md`. The forgery is open: `forged-receipts.md` |
| 22 | A node on an old release or genesis answers 404 | Mended | `denials-by-laggards.md` |
| 23 | An executor hides time by spinning | Open | `sleeping-executors.md` |
| 24 | `explain` misstates benchings across an upgrade | Partly mended | `benchings-without-a-quorum.md` |
| 25 | `pending --wait` misses an earlier drop | Mended | For `pending ID --wait`: `change-commands-that-can-be-repeated.md` |
| 26 | Going back after a switch has passed halts the log | Mended | `a-failed-switch.md` |
| 27 | A handovers' index is logged as damaged after a kill | Mended before 0.5.0 | `leads-on-recovery.md` |
| 28 | A node in congestion advises that history may be lost | Mended | `leads-on-recovery.md` |
| 29 | `check-executor` misses exits and drifting probes | Mended | `what-check-executor-passed.md` |
| 30 | A block from before a growth needs its old quorum | Mended | `a-blocks-judges.md` |
| 31 | Liars signal for a switch and stay away | Cannot be mended | `a-failed-switch.md` |
| 32 | A node behind a firewall misses the switch for good | Mended | `one-rule-for-the-release.md` |
| 33 | Signals stay open after a plain restart | Mended | `upgrades-by-both-ways.md` |
| 34 | A restart at a switch finds its folder held | Mended | `one-rule-for-the-release.md` |
| 35 | The margin at a switch's lapse rests on timing | Mended | `one-rule-for-the-release.md` |
| 36 | Some rules keep 0.4.0 from signalling a switch | Open | It is 0.4.0's own limit |
| 37 | `reset` after `init` on a rival's folder leaves the network waiting | Mended | `reset-after-init.md` |
| 38 | One operator's bad keys stop an election | Mended | `rosters-that-stalled.md` |
| 39 | A flood puts off a vacating | Partly tried | In the simulation the seats go, but blocks wait 139 s: `checks-loosened-in-0.5.0.md` |
| 40 | A data source ends its node | Mended | `source-that-ended-its-node.md` |
| 41 | A full output pipe hangs an executor | Mended | `children-that-outlived-their-node.md` |
| 42 | A rough switch made 123 of 201 blocks late | Not reproduced | Its cause is unknown: `rolling-upgrades.md` |
| 43 | `chaos` on 900 took 76.8 s | Not reproduced | In few runs: `last-runs-for-0.6.0.md` |
| 44 | `large-storm`'s waits rose each minute | Not reproduced | In 12 simulated minutes: `lateness-by-arithmetic.md` |
| 45 | 100 overlong blocks a minute among 90 are late | Partly mended | 3 of 96 seeds were late: `lateness-by-arithmetic.md` |
| 46 | A block that splits `f` against `f` waits five minutes | Open | A fix was undone: `tie-near-twice-the-limit.md` |
| 47 | A split block waits behind the backlog | Not reproduced | In 300 runs: `lateness-by-arithmetic.md` |
| 48 | Both copies of a message take one stale relay | Not tried |  |
| 49 | Log time runs slow on long paths among many | No bug | `hung-names-at-a-start.md` |
| 50 | 300 hung host names delay a good one | Mended | Among 132 real nodes: `hung-names-at-a-start.md` |
| 51 | Forged votes cost each leader a second | Open | Measured in `leaders.md`. No late verdict is known |
| 52 | A flood makes a follower refuse good blocks | Mended | `floods-through-a-follower.md` |
| 53 | 25 addresses hold all connections | Mended | `clients-that-held-a-witness.md`. Half-closed connections were not tried |
| 54 | The host failed under 900 processes | Not tried |  |
| 55 | One or two lying backers risk nothing | Open | `lies-that-cost-no-stake.md` |
| 56 | Bad blocks with three vouches got no dispute | Open | A fix was undone: `backers-far-down.md` |
| 57 | Leavers' reports are too shallow to refute backers | Mended | `a-blocks-judges.md` |
| 58 | No one is slashed on a block of about 2 s, or one that hangs | Open | `lies-that-cost-no-stake.md` |
| 59 | No check ran one test of 900 links | Mended | The filter of `links-900` |
| 60 | `checker` and `resizing` were late on a crowded host | Open | Both failed again at a load of up to 400 on 32 cores. In `resizing`, leavers' open reports put a vacating off for over 120 s. Both pass on a quiet host |
| 61 | The pages' tests were loosened | Mended | They hid a wrong receipt: `counted-report-told-late.md` |
| 62 | The censors' seed 0 was given 96 s | Open | Strict again, and expected to fail. An attempt failed: `leaders-in-turns.md` |
| 63 | Seeds 295 and 7039 have under a second to spare | Open | They now wait 58.9 s and 47.1 s, so 295 is still close |
| 64 | Seed 10000112 tripped the simulation's own assertion | Not reproduced | It passes. The build that failed was not kept |
| 65 | No seed tested the real choice of `genesis --continue` | Mended | `drafts.md` |
| 66 | No audit checked that honest reports are guarded | Mended | `review-of-the-audits-for-0.5.0.md` |
| 67 | Few fault seeds have spares | Mended | CI rolls back 48 validators in nine seeds |

# An hour against 0.7.0's history, data and edges

Date: 2027-01-10 · Kind: review · Crate: node · Status: stands

A tester (a model that wrote none of the code) ran `5b62f818` on real processes, in networks of 4 to 7 validators with up to three followers. Clients sent good and invalid
blocks to any node, liars sent reports, and readers compared every verdict that any node served. Each story ran once unless a count is given. Up to ten networks shared four cores of a
busy virtual machine, which is how the worst fault showed. This entry records the finds, and the fixes have their own.

| Subject | Experiments ran for |
|---|---|
| History: upgrades, switches, witnesses, continuations, elections | 41 minutes, and 8 more on `866f6944` |
| Data, probes and confinement | 46 minutes |
| The API's edges | About 10 minutes |

## What broke

| # | Promise | What happened | Likely cause |
|---|---|---|---|
| 1 | P7 | 16 good blocks were rejected as `unavailable`. In the five whose logs we read, lanes had passed since their ratio was outside 0.1 to 10. Beside 0.6.0, on 750 tiny blocks, there were 46 such passes against none | One stall of the host in the probe's unfiltered window is a short block's only sample, and the pass is final |
| 2 | P2 | All four went back to snapshots of 0.6.0, and a follower of 0.7.0 was up first. Its one upstream said `outdated`, and the other three replaced served verdicts. So did five of seven beside a validator that reached only one node (4 of 4 runs in all) | A node of 0.6.0 that sees a later protocol's proof while it starts tells no one. One that has joined passes it on (3 of 3) |
| 3 | A4 | With one flipped byte in each journal, or without journals, `reset` and `init` gave up five served verdicts without `--give-up` (3 of 3) | The count reads only the journal, though `verdicts` and `last-final` show them |
| 4 | A 200 means a verdict | 0.6.0 answered 200 for three blocks whose store was down. After the upgrade they lapsed, and their producer had no reason to send them again | Open blocks of 0.6.0 may lapse like any other |
| 5 | Elections | After a switch, an elected newcomer that had staged the next program exited at each start with "computes another result" (3 of 3). A seat that is given by hand works | A candidate follows the log past the switch with the old ledger |
| 6 | P5 | After a store had lost 24 blocks' data, new blocks whose data it served got 503 and waited 82 to 112 s (2 of 2) | The door spends its one trial in 30 s on a lost block |
| 7 | P5 | A store with a fixed delay and no limit on requests fell ever further behind: 137 s at 25 s and four blocks a second, and 296 s at 45 s and one a second. At 10 s and two, or 20 s and one, it kept up. 0.6.0 is worse in the first two: it left 151 of 600 and 67 of 150 blocks without a verdict, and rejected good ones at 45 s | The same throttle, a shard's places, and tries that end after 30 s |
| 8 | P5 | A store swallowed requests for 116 or 120 s, and then answered new ones at once. A lone block came 121 to 126 s later, and 66 s later after 45 s | No new request is made while a doubled try lasts |
| 9 | A block's account | An endless block had "1 valid and quick, 3 stopped before its end; the median estimate is 0.200 s" | Passes have no estimate, so the median is the liar's |
| 10 | Clear errors | With a certificate that is not trusted, `submit` waits out its time and says that the node is not ready. Four other commands name the cause | It drops the error |

K7 was known by argument only, and is real. We killed all nodes as soon as a leaver showed the new era, and started only the elected. In one of two runs they waited for a seat until a
leaver came back. Nothing was lost. Also, `/v1/handovers` echoes a `from` over 2^53 as a bare number.

One run is unexplained. A good block with a false objection came back from a lapse, just after two of four nodes had been wiped in turn. It was rejected as `inconclusive` with three reports. We had
not kept its logs. Find 1 would explain it, and three other lapses with that objection accepted the block.

## What held

Apart from the finds above, no node served two verdicts for one number or slot, none denied a served verdict, and no honest validator was slashed.

| Subject | Stories |
|---|---|
| Stop, replace, start | Seven upgrades from 0.6.0, some with kills in the first start: plain, in a hold, in an election, in a rotation, with a laggard, with a wiped node. Verdicts resumed 21 to 31 s after the last start |
| Staged switches | Random kills, pauses, cuts and wipes; over a third killed as the first node executes; beside a rotation; a continuation after the switch |
| Witnesses | Followers, validators, newcomers and nodes without a folder, across an upgrade, a switch, both, or an election. Snapshots from while all waited for the program. An elected set that was wiped or restored, beside leavers that ran on, restarted or went back too |
| Continuations | With sound journals, `init` and `reset` demanded the number, on folders of 0.6.0 too. Old positions got 410 or no events, from nodes and a follower |
| Foreign files | All seven mixes of `verdicts`, `tree` and `index.redb`, from a history that was given up and from two real forks, on a validator that was cut off at first, and on a follower |
| Lost hashes | Every node lost them, and one had an old backup (2 runs). All served the backup's verdicts and the new ones, and 503 between |
| Elections | Eight, most of nearly the whole set, with faults on both sets, and each leaver wiped once it was released |
| Mixed faults | Two recorded runs with changes, liars and followers: 59,000 requests, 1,695 verdicts, 76 faults, 27 eras. The second was on `866f6944`, with 56 disputes |
| Stores | Dead for 120 s under a block a second, after which the backlog took seconds; hanging, likewise, 51 s. Twelve dead shards cost a sound one under 6 s. Data on 0 to 4 of 5 running validators gave no verdict for lack of it |
| Lapses | A lapsed block kept its slot and its first report through restarts, wipes, a switch and a new producer key, and came back after an election. In a chain without a source, a block whose data came after 320 s was accepted |
| Probes | Factors of 0.5, 0.66, 2 and 10 were refused, and a declared weight passed. 1.4 passed on busy cores, as K50 allows |
| Confinement, as `nobody` | Keys could not be named through links, `..` or `/proc/self`, nor by a link that was made while the node ran. Forbidden reads and writes failed. A hard link to the key is not noticed |
| Edges | 45 paths on a node and a follower, with four methods and half-closed: all had `Cache-Control`. Times and units up to 2^63 never came as bare numbers. TLS worked through nginx with a cache, a path and IPv6 |

We did not try floods, releases before 0.6.0, a compiling executor, the shipped unit, slow readers, thousands of streams, the pages' figures or large networks.

The fix for find 1 ran beside the old build on 1,290 tiny blocks. The largest ratio was 1.08 against 1.60. The host was calmer by then and the old build made no pass either, so that proves little.

## The rows of "What no design can do"

This part is by reading only.

| Row | Judgement |
|---|---|
| K37, K38, K39, K45 | They stand |
| K40 | A choice. The witness gives its marks on 0.6.0's link, so a holder that asked there would get different answers in the two truths. [That option](marks-of-the-last-release.md) was weighed and not built |
| K41 | It claims too much. If over `f` signers keep their keys, a lock that is stored with the changed keys and their proofs of possession can be checked. It stands once those are lost too |
| K42 | The first half is a choice. The true letter arrived and was dropped unread. Waiting would keep P2 and let one host halt a cold start, and K57 makes the opposite choice for many hosts |
| K43 | It stands, but a third of the keys is enough if all are among the certificate's `q` signers |
| K44 | A choice. [Two designs](anchors-after-a-fork.md) refuse the other side's proofs, at the price of all stored proofs or of ten megabytes a day |
| K57 | Some delay cannot be avoided. Its size follows from the chosen 128 checks a second |

## Our wrong guesses

We first took find 2 to hold whenever a witness reaches only part of a quorum of 0.6.0. Runs with a later witness showed that it needs the start. We expected `ready_at`, or a
newcomer's greeting, to let a restored quorum skip its hold, and neither did. Our first three runs compared a key that only some pages have, and those false alarms could have hidden true ones, so we ran those stories again.

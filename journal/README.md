# The journal

Each entry tells one decision: the problem and how it was found, the options that were tried with their numbers, what failed, and the choice.
An entry describes the code of its day and is not kept up to date, so its file names, types and rule numbers may be gone. [The docs](../README.md#documentation) describe today's product.
A `.patch` beside an entry holds a design that lost.

[The index](INDEX.md) lists every entry by crate, with the key decisions and the undone fixes first. This page is a shorter way in: the decisions that shape the system, and the designs that they replaced. [The decisions of 0.7.0](decisions-of-0.7.0.md) have a guide of their own.

Each entry has a header under its title, from which `python journal/index.py` writes that index:

    Date: 2027-01-10 · Kind: decision · Crate: ledger · Status: stands

The kind is `decision`, `bug`, `measurement` or `review`, and the status is `stands`, `replaced` or `undone`. The crate is a folder of `crates/`, or `cli`, `ci`, `lab`, `checker` or `docs`.
The headers of entries from before 0.7.0 are model-labelled, from each entry's name, opening and commit. An old bug's entry may say `stands` though its code has since gone.

## Decisions that stand

### Judging a block

| Decision | Entries |
|---|---|
| The ledger judges evidence and schedules nothing, so an overload costs time and never a right answer | [evidence-ledger](evidence-ledger.md), [planner](planner.md) |
| Honest machines vote without stake, and their reports count only inside one band, so none can be slashed | [one-band](one-band.md), [lanes-under-bands](lanes-under-bands.md), [votes-that-must-show](votes-that-must-show.md) |
| One public order picks a block's backers and checkers | [one-order](one-order.md) |
| Acceptance in a dispute needs more than half of all validators | [right-verdicts](right-verdicts.md) |
| Re-execution stops early | [depth](depth.md) |
| Whoever opens a dispute that others do not bear out goes to the bench | [openers](openers.md) |
| Voters ask the missing before a block is rejected, so censors cannot cause that | [canvass](canvass.md), [sampled-canvass](sampled-canvass.md) |
| A probe steadies each machine's ratio, and the genesis pins the reference machine | [calibration](calibration.md), [reference-cartel](reference-cartel.md) |
| An open block goes to the new set at each handover | [a-blocks-judges](a-blocks-judges.md) |
| Rules under which a promise cannot hold are refused | [safe-rules](safe-rules.md) |
| Lack of data is never a verdict: a block is parked, and then lapses | [parking](parking.md) |
| Lanes report before a dispute opens | [early-reports](early-reports.md), [the-floor-of-a-dispute](the-floor-of-a-dispute.md) |
| A height's samples lie side by side, as far as the sampling bound affords | [windows](windows.md) |
| A toss of `f + 1` coins makes a skip list count at once, and leaders choose windows by their queues | [tosses](tosses.md), [choosing-windows](choosing-windows.md) |
| No one is slashed for a block that an old release's lanes left open | [disputes-that-old-lanes-left-open](disputes-that-old-lanes-left-open.md) |

### Running blocks

| Decision | Entries |
|---|---|
| The planner asks one question: which lanes can give the missing answers soonest? | [one-question](one-question.md), [slow-lanes](slow-lanes.md), [limits-of-the-lanes](limits-of-the-lanes.md) |
| Blocks wait at the door in the order of their waits, and shards are charged for lane time | [one-door-rule](one-door-rule.md), [who-bears-a-backlog](who-bears-a-backlog.md) |
| The door admits what the log is seen to carry, and nodes offer only about what it takes | [a-backlog-that-costs-nothing](a-backlog-that-costs-nothing.md) |
| A validator can have several lanes, each with the chain's executor in a confined worker | [lanes](lanes.md), [worker](worker.md), [confinement](confinement.md) |
| A validator fetches only the blocks that it must run | [data-on-demand](data-on-demand.md), [check-executor](check-executor.md) |
| Runs are timed on the CPU clock, and a lane samples its speed at drawn moments | [timing-noise](timing-noise.md), [sampling-the-speed](sampling-the-speed.md), [a-calls-cost-in-every-slice](a-calls-cost-in-every-slice.md) |
| A node does not start with a probe whose work has changed unannounced | [a-changed-probe](a-changed-probe.md) |
| A shard pays for all the lane time that it wastes | [charging-for-wasted-lane-time](charging-for-wasted-lane-time.md) |

### The log and the network

| Decision | Entries |
|---|---|
| Validators vote by locks, which lie in a signing record outside the data folder | [locks](locks.md), [record-in-two-blocks](record-in-two-blocks.md) |
| Leaders are drawn by lot, and no one can choose a key that wins | [leaders](leaders.md), [ground-keys](ground-keys.md) |
| Reports carry Ed25519 signatures that are checked in batches, and only votes use BLS | [signatures](signatures.md), [aggregation](aggregation.md), [budget-of-a-node](budget-of-a-node.md) |
| A validator's vouches share one signature, and a leader has two views | [sheets](sheets.md), [cost-of-a-vouch](cost-of-a-vouch.md), [terms-of-two-views](terms-of-two-views.md) |
| A quarter of the voters rest in each view | [spare-voters](spare-voters.md), [spares-and-long-batches](spares-and-long-batches.md) |
| Blocks' data travels in plain parts, through three keepers each | [carrying-the-data](carrying-the-data.md), [the-transport-for-data](the-transport-for-data.md) |
| Long proposals travel in coded pieces | [coded-proposals](coded-proposals.md) |
| The link is the project's own, on UDP, with detours around cuts | [detours](detours.md), [link-repair](link-repair.md) |
| A node finds its uplink's rate, and history takes the room that is left | [pacing](pacing.md), [room-for-history](room-for-history.md) |
| One budget bounds what a node sends in answer to silence | [a-budget-for-upkeep](a-budget-for-upkeep.md), [one-queue-for-all-lines](one-queue-for-all-lines.md) |
| Proposals go through validators near the leader, and a node that is behind fetches headers first | [near-helpers](near-helpers.md), [headers-first](headers-first.md) |

### Storage and recovery

| Decision | Entries |
|---|---|
| The journal and the verdicts are plain files, the database is behind checksums, and damage is repaired from peers | [storage](storage.md), [damage](damage.md), [redb-contract](redb-contract.md) |
| An empty node votes before it has fetched old verdicts | [age](age.md) |
| A history begins with `lattice init`, and nothing is guessed from files | [explicit-first-start](explicit-first-start.md), [no-forensics](no-forensics.md), [folder-labels](folder-labels.md) |
| After a cold start, nodes work at once and hold back finality for 30 s | [the-hold](the-hold.md), [hold-at-a-first-start](hold-at-a-first-start.md) |
| A holder casts only drafts, so any witness outranks the held line | [drafts](drafts.md), [witnesses-of-drafts](witnesses-of-drafts.md), [sweeps-of-the-drafts](sweeps-of-the-drafts.md), [drafts-or-silence](drafts-or-silence.md) |
| A first start is held too, and a folder alone shows every verdict that may be final | [first-start-is-held](first-start-is-held.md), [finalize-votes-wait-for-the-journal](finalize-votes-wait-for-the-journal.md), [salvaging-old-verdicts](salvaging-old-verdicts.md) |
| No command deletes history | [reset-of-another-seats-folder](reset-of-another-seats-folder.md), [leaving-a-history](leaving-a-history.md) |
| A witness of lost history is heard from any address, with or without its folder | [calls-at-the-source](calls-at-the-source.md), [handovers-beside-the-record](handovers-beside-the-record.md) |
| Giving up history makes a new id | [anchors](anchors.md), [anchors-after-a-fork](anchors-after-a-fork.md) |
| A continuation loses nothing silently | [naming-what-is-given-up](naming-what-is-given-up.md), [positions-that-name-no-history](positions-that-name-no-history.md), [proof-of-a-continuation](proof-of-a-continuation.md) |
| Witnesses' letters never change, and a flood only makes them wait | [letters-that-never-change](letters-that-never-change.md), [files-that-are-not-believed-alone](files-that-are-not-believed-alone.md), [strangers-wait-in-turn](strangers-wait-in-turn.md) |
| A node serves only what its certified root proves | [serving-what-the-root-proves](serving-what-the-root-proves.md), [receipts-only-on-a-proof](receipts-only-on-a-proof.md), [going-on-past-lost-hashes](going-on-past-lost-hashes.md), [a-rivals-backup](a-rivals-backup.md) |

### Changing and serving a network

| Decision | Entries |
|---|---|
| A quorum's motion takes effect at a handover, and says what it takes for granted | [seats](seats.md), [premises-of-motions](premises-of-motions.md) |
| Seats, shards and stakes can change, by hand or by a roster file | [adding-and-vacating-seats](adding-and-vacating-seats.md), [changing-shards-and-stakes](changing-shards-and-stakes.md), [roster-file](roster-file.md), [sets-between-two-sets](sets-between-two-sets.md) |
| Seats change hands no faster than the history does | [pace-of-seats](pace-of-seats.md), [leavers](leavers.md) |
| One release runs at a time, and a node executes a staged program at the handover that names it | [freezing-protocol-6](freezing-protocol-6.md), [one-release-at-a-time](one-release-at-a-time.md), [staged-programs](staged-programs.md), [verdicts-in-the-journal](verdicts-in-the-journal.md) |
| An election is one handover, and each handover lists its motions | [an-election-is-one-handover](an-election-is-one-handover.md), [an-index-of-motions](an-index-of-motions.md) |
| One function shares out a block's minute, and no load denies an objector its dispute | [owner-of-the-minute](owner-of-the-minute.md), [objecting-third](objecting-third.md), [sudden-flood](sudden-flood.md), [good-disputes-overtaken](good-disputes-overtaken.md), [rows-that-stay-late](rows-that-stay-late.md), [leaders-in-turns](leaders-in-turns.md) |
| Each operator's work is counted under the proof | [provable-work](provable-work.md) |
| A shard's figures are computed when they are asked for | [shard-pages](shard-pages.md) |
| Followers serve the public, and event ids mean the same on every node | [followers](followers.md), [event-ids](event-ids.md), [http-limits](http-limits.md) |
| Streams share their reads, and a slow client is told from one that has gone | [streams-that-resume-together](streams-that-resume-together.md), [slow-readers-and-gone-clients](slow-readers-and-gone-clients.md) |
| JSON gives large numbers as strings | [numbers-beyond-doubles](numbers-beyond-doubles.md) |

### Testing

| Decision | Entries |
|---|---|
| Whole nodes run in a seeded simulation, whose plans can lose a history | [fault-simulation](fault-simulation.md), [drawing-disasters](drawing-disasters.md) |
| CI builds first, and keeps cores for checks on a real clock | [a-quarter-hour-for-ci](a-quarter-hour-for-ci.md), [one-pairing-for-all-nodes](one-pairing-for-all-nodes.md) |
| Audits judge verdicts against the truth, and waits count from the submission | [right-answers](right-answers.md), [wait-from-submission](wait-from-submission.md), [a-fifth-liar](a-fifth-liar.md) |
| The simulator models lines and shared cores, and every gain is confirmed on real processes | [lines-in-the-simulator](lines-in-the-simulator.md), [cold-slices](cold-slices.md), [the-target-on-machines](the-target-on-machines.md) |
| Each big change is followed by a table of where the time goes at full size | [where-the-time-goes](where-the-time-goes.md) |
| What 0.6.0's fixes cost, and what its last runs showed | [what-0.6.0-cost](what-0.6.0-cost.md), [last-runs-for-0.6.0](last-runs-for-0.6.0.md) |

## Designs that were replaced

| Earlier design | Replaced by |
|---|---|
| Lanes protected themselves with second runs, hints and company: [checking-before-signing](checking-before-signing.md), [lane-company](lane-company.md), [hints](hints.md), and the entries on camps and leaning | [one-band](one-band.md) |
| The ledger drew crews and kept forecasts: [draw-sizes](draw-sizes.md), [seat-forecasts](seat-forecasts.md), [two-walks](two-walks.md) | [evidence-ledger](evidence-ledger.md), [one-order](one-order.md) |
| A planner of twelve cases: [planning-by-forecast](planning-by-forecast.md), [planning-for-classes](planning-for-classes.md) | [one-question](one-question.md) |
| Holders notarized, and those who had strayed were counted: [verdicts-of-a-hold](verdicts-of-a-hold.md), [exactly-a-third-strayed](exactly-a-third-strayed.md) | [drafts](drafts.md) |
| The first consensus engine: [ordering-engine](ordering-engine.md) | [locks](locks.md), [leaders](leaders.md) |
| Restores were inferred from files, and `trust` could give up history: [lost-records](lost-records.md), [rejoining](rejoining.md), [stopped-quorums](stopped-quorums.md) | [the-hold](the-hold.md), [anchors](anchors.md) |
| A new release ran the old one as its child: [upgrades-without-a-halt](upgrades-without-a-halt.md), [finishing-the-switch](finishing-the-switch.md), [a-failed-switch](a-failed-switch.md) | [staged-programs](staged-programs.md) |
| Fetches took turns, and missing data was a rejection: [turns-at-a-store](turns-at-a-store.md) | [parking](parking.md) |
| A chain's data source ran in a process of its own: [source-that-ended-its-node](source-that-ended-its-node.md), [tries-at-a-store](tries-at-a-store.md) | [handing-over-the-bytes](handing-over-the-bytes.md) |
| An election was made in parts: [elections-in-parts](elections-in-parts.md) | [an-election-is-one-handover](an-election-is-one-handover.md) |

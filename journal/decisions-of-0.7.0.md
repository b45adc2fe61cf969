# The decisions of 0.7.0

Date: 2027-01-10 · Kind: review · Crate: docs · Status: stands

This page leads from each key decision of the release to its entry, and to the patches of the designs that lost. The last column says how far the change was measured *alone*. Where it says that options were argued, only the chosen one was built, so there is no patch. [what-0.7.0-cost](what-0.7.0-cost.md) measures all of them together.

The working notes on sheets, windows, early reports, the pace, near helpers and the budget for upkeep were lost. Those entries were written afterwards, and say where each figure is from.

## No lost or false history

These mend wrong answers, so their measure is whether the fault still shows. Unless a row says otherwise, the losing options were argued.

| Decision | Entry | Evidence |
|---|---|---|
| Protocol 6 is frozen as a copy | [freezing-protocol-6](freezing-protocol-6.md) | It matched the live ledger in 285 tests |
| No two releases share a log | [one-release-at-a-time](one-release-at-a-time.md) | One real upgrade of seven nodes |
| Files of 0.5.0 are not believed alone | [files-that-are-not-believed-alone](files-that-are-not-believed-alone.md) | One real run of each release |
| Old lanes' open blocks slash no one | [disputes-that-old-lanes-left-open](disputes-that-old-lanes-left-open.md) | Stored folders. K3 stays as a debt |
| Witnesses' letters never change | [letters-that-never-change](letters-that-never-change.md) | One real run in each direction |
| A staged program takes over at a handover | [staged-programs](staged-programs.md), [verdicts-in-the-journal](verdicts-in-the-journal.md) | Timed once at each of three sizes, and too slow among 900 on one host. The larger syncs were never timed |
| A continuation loses nothing silently | [naming-what-is-given-up](naming-what-is-given-up.md), [positions-that-name-no-history](positions-that-name-no-history.md), [proof-of-a-continuation](proof-of-a-continuation.md) | Tests, some on real processes |
| Only what the certified root proves is served | [serving-what-the-root-proves](serving-what-the-root-proves.md), [receipts-only-on-a-proof](receipts-only-on-a-proof.md), [going-on-past-lost-hashes](going-on-past-lost-hashes.md), [a-rivals-backup](a-rivals-backup.md) | Real runs beside 0.6.0. A read's cost was timed alone, three times |
| A flood delays a hold, and hides no witness | [strangers-wait-in-turn](strangers-wait-in-turn.md) | A real run beside 0.6.0 |
| An election is one handover | [an-election-is-one-handover](an-election-is-one-handover.md), [leavers-that-vanish](leavers-that-vanish.md), [newcomers-have-no-detours](newcomers-have-no-detours.md) | One real run of 18 validators, and 98 seeds. Never run among 900 |
| A newcomer still sits out its era's first term | [a-newcomers-first-term](a-newcomers-first-term.md) | Voting at once gained 3 s on three real seeds, and was undone for P2's sake. All three options are [a patch](a-newcomers-first-term.patch) |

## No wrong verdict from data, probes or executors

| Decision | Entry | Evidence |
|---|---|---|
| Lack of data is never a verdict | [parking](parking.md) | Three designs for the planner's part, simulated. Two real drills |
| A changed probe stops its node | [a-changed-probe](a-changed-probe.md) | One real run. Nine options were argued |
| Workers are confined | [confinement](confinement.md) | Timed alone, three times. Never compiled for AArch64 |
| A call's cost is measured in every slice | [a-calls-cost-in-every-slice](a-calls-cost-in-every-slice.md) | Alone, on a virtual clock |
| A lane samples its speed by the clock | [sampling-the-speed](sampling-the-speed.md) | Six steps, and then alone on real hardware. The design with ticks lost, and no patch of it was kept |
| A key inherits no reader | [inherited-acl](inherited-acl.md) | A test |

## The edges

| Decision | Entry | Evidence |
|---|---|---|
| Caches, slow readers and half-closed clients | [slow-readers-and-gone-clients](slow-readers-and-gone-clients.md) | Each alone, beside 0.6.0 |
| Large numbers are strings | [numbers-beyond-doubles](numbers-beyond-doubles.md) | A test |
| Every address of a name is tried | [names-with-several-addresses](names-with-several-addresses.md) | One real run beside 0.6.0 |
| Reports and pages state outages truly | [outages-in-a-run-s-report](outages-in-a-run-s-report.md), [pages-in-and-after-an-outage](pages-in-and-after-an-outage.md), [an-attack-that-fits-the-bench](an-attack-that-fits-the-bench.md) | Tests on real processes. The last is only simulated |
| Streams share their reads | [streams-that-resume-together](streams-that-resume-together.md) | Three real pairs. Its three parts were measured only together |
| A handover lists its motions | [an-index-of-motions](an-index-of-motions.md) | One real run |
| Commands and followers speak TLS | [tls-for-clients](tls-for-clients.md) | A test |

A block's account also gained its votes by kind, in `df58854c`. That had no rival design, and has no entry.

## The checks and the code's order

| Decision | Entry | Evidence |
|---|---|---|
| CI builds first, and keeps cores for real clocks | [a-quarter-hour-for-ci](a-quarter-hour-for-ci.md), [one-pairing-for-all-nodes](one-pairing-for-all-nodes.md) | Most changes alone, once each on a busy host. The quarter of an hour was missed |
| The node works out its standing once | [one-standing](one-standing.md) | Not timed |
| A validator is built without the test network | [a-validator-without-its-test-network](a-validator-without-its-test-network.md) | Not timed |
| The manual keeps only what a user relies on | [a-shorter-manual](a-shorter-manual.md) | A count of words |

## 250 blocks a second

[where-the-time-goes](where-the-time-goes.md) has every run among 1,023 real validators. **Those are single runs, mostly with several changes at once, so they prove no one change's gain at that size.**

| Decision | Entry | Losing designs | Measured alone |
|---|---|---|---|
| Vouches share a signature | [sheets](sheets.md) | None kept | Only its prototype, in single runs. Never as it landed |
| A height's samples are windows | [windows](windows.md) | None kept | Only its prototype, simulated |
| A pace of 250 ms, and votes before plans | [cost-of-a-vouch](cost-of-a-vouch.md) | None kept | The pace on one simulated seed of the prototype. Four of five other figures are lost |
| Proposals go through near validators | [near-helpers](near-helpers.md) | The example's `--random-helpers` | Yes, in three real runs of each |
| Lanes report before a dispute opens | [early-reports](early-reports.md) | None kept | No. The shorter wait for stragglers was, simulated, and real machines showed no gain |
| A burst leaves before the loop works | [bursts-before-work](bursts-before-work.md) | Argued | No, and no run shows a gain |
| Five changes for shorter heights | [shorter-heights](shorter-heights.md) | [Threads](shorter-heights-threads.patch) | One simulated, two seen in one shared run, and two never timed |
| No batch is proposed ahead | [proposing-ahead](proposing-ahead.md) | [The design](proposing-ahead.patch) | Simulated, and it lost under strain |
| No reserves for stragglers | [reserves-for-stragglers](reserves-for-stragglers.md) | [Reserves](reserves-for-stragglers.patch), [passing over sooner](reserves-for-stragglers-prompt.patch) | Yes, in three real pairs, of which two were disturbed |
| No earlier contest for leading | [contests-that-ended-late](contests-that-ended-late.md) | [The design](contests-that-ended-late.patch) | In virtual time. One real run showed no gain |
| The erasure code's tables are made at the start | [what-a-first-use-costs](what-a-first-use-costs.md) | Fat LTO, which is a setting | Yes, in three real runs of each. The waits were within noise |
| No block runs before it is logged | [shorter-heights](shorter-heights.md#running-before-logging) | Argued | Not built |
| A node that is behind fetches headers first | [headers-first](headers-first.md) | Argued | Yes, in three real pairs. The early snapshot only in a model |

[serving-250-a-second](serving-250-a-second.md) times the reads, and [the-floor-of-realistic](the-floor-of-realistic.md) shows why one goal cannot be met.

## Failures at peak

| Decision | Entry | Losing designs | Measured alone |
|---|---|---|---|
| Slow machines are spared, and places follow the lanes | [work-that-follows-capacity](work-that-follows-capacity.md) | [Trials](work-that-follows-capacity.patch), [their real scenario](outage-on-a-host.patch) | Each on one simulated seed that was tuned on. Three real pairs of all together showed no shorter wait |
| A toss makes a skip list count at once | [tosses](tosses.md) | [A hold at the door](choosing-windows.patch) | On a tuned seed, and in one real run whose figures are approximate |
| Leaders choose windows by their queues | [choosing-windows](choosing-windows.md) | [Sets of windows](choosing-windows.patch) | Only simulated. It gains no p99 at the scenario's own load |
| Busy lanes get twice the relief | [relief-on-busy-lanes](relief-on-busy-lanes.md) | [No stand-ins](relief-on-busy-lanes.patch) | Only on tuned simulated seeds, where no p99 moved |
| Crews go before seats | [crews-before-seats](crews-before-seats.md) | [Joining](crews-before-seats-joining.patch), [no hastening](crews-before-seats-no-hastening.patch), [orders](crews-before-seats-orders.patch) | No. The losers were, simulated |
| Slow lanes begin long disputes early | [the-slow-lanes-of-a-dispute](the-slow-lanes-of-a-dispute.md) | [Trials](the-slow-lanes-of-a-dispute-trials.patch), [slow heights](the-slow-lanes-of-a-dispute-slow-heights.patch), [all vote](the-slow-lanes-of-a-dispute-all-vote.patch) | Step by step, simulated. Real processes gained nothing |
| One stuck block no longer holds up the seats | [one-stuck-block](one-stuck-block.md) | [All vote](the-slow-lanes-of-a-dispute-all-vote.patch) | Each of two mends, on the one simulated seed |
| The planner is unchanged on full lanes | [waits-on-full-lanes](waits-on-full-lanes.md) | [The design](waits-on-full-lanes.patch), [trials](waits-on-full-lanes-trials.patch), [relief](waits-on-full-lanes-relief.patch), [a fluid model](waits-on-full-lanes-fluid.patch) | Simulated. One real pair showed no gain |
| A dispute still waits for a dead third | [the-floor-of-a-dispute](the-floor-of-a-dispute.md) | [A roll call](the-floor-of-a-dispute-roll-call.patch) | The patch's figures are lost |
| A term has two views | [terms-of-two-views](terms-of-two-views.md) | Argued | Three lengths, on one simulated seed each |
| One budget bounds the answer to silence | [a-budget-for-upkeep](a-budget-for-upkeep.md) | None kept | As a whole, in four real runs among 900. Its parts never |
| The door follows what the log carries | [a-backlog-that-costs-nothing](a-backlog-that-costs-nothing.md), [overload-on-thin-lines](overload-on-thin-lines.md) | [A second limiter](overload-on-thin-lines.patch) | Three changes together, in three real pairs. Alone only in single runs on a busy host |
| The door sets no limit before a height has been slow | [the-first-seconds-of-an-overload](the-first-seconds-of-an-overload.md) | [A window on owed answers](the-first-seconds-of-an-overload.patch) | Simulated, and in three real pairs |
| Busy shards share a backlog oldest first | [who-bears-a-backlog](who-bears-a-backlog.md) | [One clock](who-bears-a-backlog.patch) | Only simulated, on four new seeds |

## Chains

| Decision | Entry | Evidence |
|---|---|---|
| One statement names a block's parent, data and code | [one-statement-for-a-block](one-statement-for-a-block.md) | Ten options were argued |
| Only an acceptance waits for the parent | [parents-and-heads](parents-and-heads.md) | Alone, on three new simulated seeds |
| A verdict carries its block's statement | [the-statement-in-the-verdict](the-statement-in-the-verdict.md) | Its bytes, by arithmetic |
| Code is prepared outside a block's time | [preparing-code](preparing-code.md) | Two real drills, without 0.6.0 beside them. Foresight and `Ticking` were never measured |
| A scenario runs on a chain's executor | [a-chains-own-test-network](a-chains-own-test-network.md) | Single real runs among 20 and 40 |
| An executor has a version and settings | [a-second-release-of-an-executor](a-second-release-of-an-executor.md) | A test on four real nodes |

## Blocks' data

| Decision | Entry | Losing designs | Measured alone |
|---|---|---|---|
| Data travels on the link, and not on QUIC | [the-transport-for-data](the-transport-for-data.md) | [Both transports](the-transport-for-data.patch) | Yes, three times each |
| It travels in plain parts, through three keepers | [carrying-the-data](carrying-the-data.md) | [Charged probes](carrying-the-data.patch); the others were argued | Four versions, in three real runs each. Never beside 0.6.0's example |
| Lanes are handed the bytes, and `DataSource` is gone | [handing-over-the-bytes](handing-over-the-bytes.md) | Argued | Only its rule for spare duties |
| The ledger rations bytes, and a folder keeps them | [keeping-a-blocks-bytes](keeping-a-blocks-bytes.md) | Argued | Rough times for each interface, among four nodes |
| Blocks wait at the door while their bytes queue | [lines-at-the-door](lines-at-the-door.md) | Argued | On one real seed and a busy host, as a draft. Three pairs had the next two changes too |
| A node asks for parts at its line's pace | [asking-at-the-lines-pace](asking-at-the-lines-pace.md) | [Narrower probes](asking-at-the-lines-pace.patch) | Most steps, in single runs in virtual time |
| Bytes that have waited are offered again, and a wiped node fetches its share back | [bytes-that-wait-at-the-door](bytes-that-wait-at-the-door.md), [refetching-after-a-wipe](refetching-after-a-wipe.md) | A spread by each holder, which is in the history | By copies, among 36 real validators |

# The journal by crate

`python journal/index.py` writes this page.

[api](#api) · [carrier](#carrier) · [checker](#checker) · [ci](#ci) · [cli](#cli) · [docs](#docs) · [execution](#execution) · [faultsim](#faultsim) · [follower](#follower) · [frozen](#frozen) · [ledger](#ledger) · [link](#link) · [node](#node) · [ordering](#ordering) · [pages](#pages) · [planner](#planner) · [process](#process) · [protocol](#protocol) · [rules](#rules) · [store](#store) · [testnet](#testnet)

## api

### Key decisions

- 2027-01-05 [Event ids that mean the same on every node](event-ids.md)
- 2027-01-05 [Keeping clients from the vote, and from each other](http-limits.md)
- 2027-01-06 [Charging clients for what they cost](http-costs.md)
- 2027-01-06 [A node that waits for nothing but its disk](logs-and-signals.md)
- 2027-01-08 [A page for each shard](shard-pages.md)
- 2027-01-10 [A position that names no history is one of the first](positions-that-name-no-history.md)
- 2027-01-10 [Telling a slow client from one that has gone](slow-readers-and-gone-clients.md)
- 2027-01-10 [Streams that resume together](streams-that-resume-together.md)
- 2027-01-10 [TLS for commands and followers](tls-for-clients.md)

### Bugs

- 2027-01-06 [Saying why a block is slow, in real time](slow-blocks.md)
- 2027-01-07 [Runs of `client.py` in one folder got in each other's way](client-py-in-one-folder.md)
- 2027-01-07 [Commands that gave up, and limits that were not as documented](commands-and-limits.md)
- 2027-01-07 [`explain` and `verify` failed on a node that had lost its seat](explain-on-a-leaver.md)
- 2027-01-07 [`status`, the metrics and `explain` gave false causes](false-causes.md)
- 2027-01-07 [A far validator got almost nothing logged](far-validators.md)
- 2027-01-07 [A node gave the last word on what it did not know](final-refusals.md)
- 2027-01-07 [Followers that could not resume](followers-that-could-not-resume.md)
- 2027-01-07 [A frozen node's stream went on with keep-alives](frozen-stream.md)
- 2027-01-07 [A kept objection got a final 403, and then counted](held-objection-refused.md)
- 2027-01-07 [One read of a hung disk silenced `/health`](hung-read.md)
- 2027-01-07 [`move A`, `move B`, `move A` ended at B](move-there-and-back.md)
- 2027-01-07 [`status` advised more lanes in an outage](overload-in-an-outage.md)
- 2027-01-07 [`client.py` gave a traceback at a proxy's error page](proxy-pages-in-the-example-client.md)
- 2027-01-07 [A report that had counted was not listed yet](reports-a-moment-late.md)
- 2027-01-07 [Verifiers took forgeries: retired keys, and bytes moved between fields](retired-keys-and-field-lengths.md)
- 2027-01-07 [A stream stayed open on a node that had lost its seat](silent-streams.md)
- 2027-01-07 [Two small faults of commands](small-faults-of-commands.md)
- 2027-01-07 [`explain` and `verify` vouched for what they had not checked](unchecked-input.md)
- 2027-01-08 [A cut-off node said that the network had lost its history](cut-off-node-blames-the-history.md)
- 2027-01-08 [A cut-off node's stream never ended](cut-off-stream.md)
- 2027-01-08 [Warning before the disk is full](disk-warning.md)
- 2027-01-08 [One scrape on a hung volume silenced the API](hung-scrape.md)
- 2027-01-08 [One shard's verdicts, other origins, and vanished clients](one-shard.md)
- 2027-01-08 [Commands believed a second answer because a first was current](second-answer.md)
- 2027-01-08 [What clients see of votes](showing-votes.md)
- 2027-01-08 [Stalls in the log, and the wait before logging](stalls-in-the-log.md)
- 2027-01-08 [A cut-off node never refused a stream that resumed after its last verdict](stream-after-the-last-verdict.md)
- 2027-01-09 [An upgrade closed a browser's stream for good](a-stream-closed-by-an-upgrade.md)
- 2027-01-09 [One alert misfired, and one was missing](alerts-that-misfired.md)
- 2027-01-09 [`explain` omitted a benching](benchings-without-a-quorum.md)
- 2027-01-09 [Clients could hold what a witness needs](clients-that-held-a-witness.md)
- 2027-01-09 [The example client stayed in step with a proxy](example-client-in-step-with-proxy.md)
- 2027-01-09 [Reads that waited for a 404 shut out final verdicts](held-denials.md)
- 2027-01-09 [A client between two requests was told `late`](late-between-two-requests.md)
- 2027-01-09 [The pages on a follower, and for a block without data](pages-untried.md)
- 2027-01-09 [A follower logged its upstream's password](passwords-in-addresses.md)
- 2027-01-09 [A resumed stream skipped verdicts after a continuation](positions-after-a-continuation.md)
- 2027-01-09 [Stale positions passed after a continuation](stale-positions.md)
- 2027-01-09 [`submit` and `explain` failed where they could have answered](submit-and-explain-gave-up.md)
- 2027-01-09 [`verify` refused true pages, and passed a file that lacked one](verify-wrong-both-ways.md)
- 2027-01-09 [Five assumptions about libraries](what-libraries-do-not-promise.md)
- 2027-01-10 [Sixteen readers shut everyone out of all blocks' bytes](readers-that-hold-all-the-room.md)

### Measurements

- 2027-01-10 [What a network serves at 250 verdicts a second](serving-250-a-second.md)

## carrier

### Key decisions

- 2027-01-10 [Blocks' data travels in plain parts, through three keepers each](carrying-the-data.md)

### Bugs

- 2027-01-10 [A node asks for parts at its line's pace, and waits for one that is arriving](asking-at-the-lines-pace.md)
- 2027-01-10 [Bytes that have waited at the door are offered again, and one node spreads them](bytes-that-wait-at-the-door.md)
- 2027-01-10 [Fetching what is owed, on thin lines and full disks](fetching-what-is-owed.md)

### Reviews

- 2027-01-10 [An hour against carried data](an-hour-against-carried-data.md)

## checker

### Key decisions

- 2027-01-09 [A test network that had one liar too many](a-fifth-liar.md)

### Bugs

- 2027-01-07 [The audit missed what a stream dropped](audit-blind-to-streams.md)
- 2027-01-07 [A refused `checker load` emptied the last record](emptied-records.md)
- 2027-01-08 [The checker blamed a replaced key for a report that it had signed in time](copy-after-a-rotation.md)
- 2027-01-08 [The `checker` check failed on a machine with no cores to spare](starved-checker-run.md)
- 2027-01-09 [The checker took addresses with a login](logins-in-records.md)

### Measurements

- 2027-01-06 [Protocol 3 under faults, on real machines](real-node-faults-protocol-3.md)
- 2027-01-06 [Checking real nodes under faults](real-node-faults.md)

### Reviews

- 2027-01-08 [The outside check of 0.5.0](outside-check-of-0.5.0.md)
- 2027-01-09 [Review of both audits' changes in 0.5.0](review-of-the-audits-for-0.5.0.md)
- 2027-01-10 [The outside check of 0.7.0](outside-check-of-0.7.0.md)

## ci

### Key decisions

- 2027-01-10 [Towards a CI of a quarter of an hour](a-quarter-hour-for-ci.md)

### Bugs

- 2027-01-09 [A chain's own project did not build](build-without-a-lock-file.md)

### Reviews

- 2027-01-07 [Fourth review of changed checks](fourth-review-of-changed-checks.md)
- 2027-01-07 [Checks that could not see a breach](restored-checks.md)
- 2027-01-07 [Review of changed checks](review-of-changed-checks.md)
- 2027-01-07 [Second review of changed checks](second-review-of-changed-checks.md)
- 2027-01-07 [Third review of changed checks](third-review-of-changed-checks.md)
- 2027-01-08 [Fifth review of changed checks](fifth-review-of-changed-checks.md)
- 2027-01-08 [A review of the checks that changed with resizing](review-of-checks-changed-with-resizing.md)
- 2027-01-08 [Review of the checks that changed with lines, shards and followers](review-of-checks-for-lines-and-growth.md)
- 2027-01-08 [Review: the pace of seats, proposals, and the clients' fixes](review-of-motions-and-clients.md)
- 2027-01-08 [Review of the checks for 0.5.0](review-of-the-checks-for-0.5.0.md)
- 2027-01-08 [Review of the last changes to protocol 5 and recovery](review-of-the-last-changes.md)
- 2027-01-08 [Review of the simulated liars and both audits under protocol 5](review-of-the-liars-and-audits.md)
- 2027-01-08 [Sixth review of changed checks](sixth-review-of-changed-checks.md)
- 2027-01-09 [Checks that had been loosened after they failed](checks-loosened-in-0.5.0.md)
- 2027-01-09 [Fifth review of the tests and checks that changed in 0.6.0](fifth-review-of-the-checks-for-0.6.0.md)
- 2027-01-09 [Fourth review of the tests and checks that changed in 0.6.0](fourth-review-of-the-checks-for-0.6.0.md)
- 2027-01-09 [Restoring the checks of the fourth review](restoring-the-fourth-reviews-checks.md)
- 2027-01-09 [Restoring the checks of the third review](restoring-the-third-reviews-checks.md)
- 2027-01-09 [Review of the tests and checks that changed in 0.6.0](review-of-the-checks-for-0.6.0.md)
- 2027-01-09 [Second review of the tests and checks that changed in 0.6.0](second-review-of-the-checks-for-0.6.0.md)
- 2027-01-09 [Third review of the tests and checks that changed in 0.6.0](third-review-of-the-checks-for-0.6.0.md)
- 2027-01-10 [The checks that changed between 0.6.0 and 0.7.0](checks-that-changed-in-0.7.0.md)
- 2027-01-10 [Checks that changed in 0.8.0](checks-that-changed-in-0.8.0.md)
- 2027-01-10 [A review of the checks that changed for 0.7.0](review-of-the-checks-for-0.7.0.md)
- 2027-01-10 [A second review of the checks that changed for 0.7.0](second-review-of-the-checks-for-0.7.0.md)
- 2027-01-10 [A third review of the checks that changed for 0.7.0](third-review-of-the-checks-for-0.7.0.md)

## cli

### Key decisions

- 2027-01-06 [What operators touch when seats change hands](seat-tools.md)
- 2027-01-08 [Seats change hands no faster than their newcomers fetch the history](pace-of-seats.md)
- 2027-01-08 [The roster file](roster-file.md)
- 2027-01-10 [A validator without its test network](a-validator-without-its-test-network.md)
- 2027-01-10 [Passing an anchor names the verdicts that it gives up](naming-what-is-given-up.md)
- 2027-01-10 [One release at a time](one-release-at-a-time.md)

### Bugs

- 2027-01-07 [`wasm-follow` went on with books that it could not correct](books-of-0.3.0.md)
- 2027-01-07 [Commands that destroyed files which were not their own](commands-on-foreign-files.md)
- 2027-01-07 [A proof from one node, and no handovers from the next](handovers-behind-a-proxy.md)
- 2027-01-07 [Commands took a lagging node's word](lagging-word.md)
- 2027-01-07 [`submit` called a key replaced that had only moved](moved-producer-keys.md)
- 2027-01-07 [Nodes that could not start again](nodes-that-could-not-start.md)
- 2027-01-07 [A test restarted a host while a killed validator still held its port](port-held-by-a-dying-thread.md)
- 2027-01-07 [`rotate` and `move` left a stale `.pub` file](stale-public-files.md)
- 2027-01-07 [A repeated `submit` logged a second block after its key had moved](submit-after-a-move.md)
- 2027-01-07 [A repeated `submit --shard` failed after its key had moved](submit-on-a-named-old-shard.md)
- 2027-01-08 [A first start that was killed at one write left an original in doubt](empty-judgement.md)
- 2027-01-08 [`wasm-follow` adopted 0.3.0's books of another network](foreign-books.md)
- 2027-01-08 [A move did not mend a stale key in a `.pub` file, nor a rotation a stale address](half-mended-public-file.md)
- 2027-01-08 [`verify` and `explain` said that a final verdict did not exist](no-verdict-on-a-lagging-node.md)
- 2027-01-08 [`propose` left an old address in the public file](public-file-after-propose.md)
- 2027-01-08 [A command showed a motion as it was before what it had sent](stage-before-the-receipt.md)
- 2027-01-08 [`submit` logged a second block while it looked for its first](submit-as-a-key-returns.md)
- 2027-01-08 [`submit` took the genesis file's word for a key's shards](submit-by-the-genesis.md)
- 2027-01-08 [Addresses that can never work, and keys from a pipe](typed-addresses.md)
- 2027-01-09 [A copied address kept a running newcomer out](a-copied-address.md)
- 2027-01-09 [A copied roster entry took a validator's stake](a-copied-entry-took-a-stake.md)
- 2027-01-09 [A late withdrawal dropped the roster's motion](a-late-withdrawal.md)
- 2027-01-09 [Root's `reset` kept a file that had taken an old file's number](a-new-file-with-an-old-number.md)
- 2027-01-09 [A repeated `propose` failed, or opened a second motion](a-repeated-proposal.md)
- 2027-01-09 [`propose` took a reversed change of stake for done](a-reversed-stake.md)
- 2027-01-09 [A standing deposit was called undone](a-standing-deposit-called-undone.md)
- 2027-01-09 [`pending --wait` and `move` stayed in step with a proxy](a-wait-in-step-with-a-proxy.md)
- 2027-01-09 [A withdrawn motion was called "in force"](a-withdrawn-motion-in-force.md)
- 2027-01-09 [`approve` exited 2 if its motion ended while the approval was under way](an-approval-in-flight.md)
- 2027-01-09 [A withdrawn motion was in force by a part of an identical one](an-old-motion-that-stands-in-part.md)
- 2027-01-09 [The runbook emptied every node if the folder had gone on](an-overtaken-continuation.md)
- 2027-01-09 [`genesis --continue` took a bare status for an empty folder](bare-status-in-a-survey.md)
- 2027-01-09 [The wasm follower could not start after a network gave up a handover](books-with-lost-handovers.md)
- 2027-01-09 [Change commands that can be repeated](change-commands-that-can-be-repeated.md)
- 2027-01-09 [`genesis --continue` gave up networks that were alive](continuing-a-live-network.md)
- 2027-01-09 [A leaver's folder passed for the newest](continuing-from-a-leaver.md)
- 2027-01-09 [A wiped node or a newcomer took the new release at once](empty-folder-in-an-old-network.md)
- 2027-01-09 [`verify` could not refuse a forged era](forged-era.md)
- 2027-01-09 [`verify` misjudged gaps between pages](gaps-between-pages.md)
- 2027-01-09 [One wrong digit in a roster unseated the wrong operator](garbled-key-in-a-roster.md)
- 2027-01-09 [A restarted leaver took its successor's port](leaver-took-its-successors-port.md)
- 2027-01-09 [A node that moved when `move` returned halted a bare quorum](moving-too-soon.md)
- 2027-01-09 [One newcomer's address stopped a whole roster](newcomer-that-clashed.md)
- 2027-01-09 [Root's commands locked the service out](root-s-commands.md)
- 2027-01-09 [A change of stake by hand swallowed a roster's payment](roster-payment-lost.md)
- 2027-01-09 [Rosters that stalled in silence](rosters-that-stalled.md)
- 2027-01-09 [`submit` ignored a second shard](second-shard-of-a-key.md)
- 2027-01-09 [A node without data started with the wrong one of its key files](starting-with-the-wrong-key.md)
- 2027-01-09 [`submit` took two minutes behind a hung backend](submit-behind-a-hung-backend.md)
- 2027-01-09 [The signing record's volume filled with no warning](the-record-s-volume.md)
- 2027-01-09 [`pending --wait` timed out on a leaver's node](waiting-on-a-leavers-node.md)
- 2027-01-09 [`--accept-loss` turned off every check](what-accept-loss-accepts.md)
- 2027-01-10 [A journal that still had the verdict](a-journal-that-still-had-the-verdict.md)
- 2027-01-10 [`genesis --continue` took a leaver for the folder's own node](a-leaver-among-those-asked.md)
- 2027-01-10 [The next release refused a stopped network, and took a running one's empty disk](a-stopped-network-of-the-last-release.md)
- 2027-01-10 [Another motion stood in for a dropped one](another-motion-stood-in.md)
- 2027-01-10 [A key that inherits a reader from its folder](inherited-acl.md)
- 2027-01-10 [One operator's entry stopped an election](one-entry-against-an-election.md)
- 2027-01-10 [After a continuation, a roster replaced a rotated operator's stake](rosters-after-a-continuation.md)
- 2027-01-10 [A stale trial, and two signals that an exec got wrong](stale-trials-and-signals-at-an-exec.md)

### Replaced since

- 2027-01-08 [Finishing the switch of releases](finishing-the-switch.md)
- 2027-01-08 [Upgrades without a halt](upgrades-without-a-halt.md)
- 2027-01-09 [A mixed upgrade halted beside one moved or wiped node](a-child-in-doubt.md)
- 2027-01-09 [With `--previous`, a history that was given up went on beside a witness](a-child-of-a-history-given-up.md)
- 2027-01-09 [The old release ran on a record that the new one had used](a-child-on-an-upgraded-record.md)
- 2027-01-09 [A dead node's fresh signal](a-dead-node-s-fresh-signal.md)
- 2027-01-09 [A node whose child runs now asks for drafts](a-draft-beside-a-child.md)
- 2027-01-09 [Can a failed switch be harmless?](a-failed-switch.md)
- 2027-01-09 [A founder that has never run halts a cold start with `--previous` (open)](a-late-founder-with-previous.md)
- 2027-01-09 [A waiting node never asked the old leader](a-leader-that-was-never-asked.md)
- 2027-01-09 [A node dropped the proof that had ended its wait for a release](a-proof-dropped-with-the-census.md)
- 2027-01-09 [A switch that dead nodes completed](a-switch-that-dead-nodes-completed.md)
- 2027-01-09 [A waiting node called its bare status current](bare-status-called-current.md)
- 2027-01-09 [A worker's children outlived its node, and a full pipe hung a worker](children-that-outlived-their-node.md)
- 2027-01-09 [`--previous` ignored a witness that had only drafts](drafts-and-the-previous-release.md)
- 2027-01-09 [One liar could split any election](elections-in-parts.md)
- 2027-01-09 [A prompt restart found its folder held](folder-held-by-an-orphan.md)
- 2027-01-09 [Two halves of an election blocked each other](halves-of-an-election.md)
- 2027-01-09 [Three finds in the last fixes to `--previous`](last-finds-beside-a-child.md)
- 2027-01-09 [A mixed upgrade halted after one crash](mixed-upgrade-after-a-crash.md)
- 2027-01-09 [`moved` stopped a node with `--previous`](moved-stopped-the-previous-release.md)
- 2027-01-09 [One rule for the release that a node runs](one-rule-for-the-release.md)
- 2027-01-09 [Nodes that started together without the flag lost their way back](plain-starts-together.md)
- 2027-01-09 [A start with `--previous` waited for witnesses twice](power-cut-with-previous.md)
- 2027-01-09 [A restart after a failed switch halted the log](restart-after-a-failed-switch.md)
- 2027-01-09 [Fifty rolling upgrades from 0.5.0](rolling-upgrades.md)
- 2027-01-09 [The previous release's settings and errors](settings-of-the-previous-release.md)
- 2027-01-09 [A child that had fallen silent was never replaced](silent-child.md)
- 2027-01-09 [One cut link split a switch](switch-across-a-cut-link.md)
- 2027-01-09 [Upgrades by both ways at once](upgrades-by-both-ways.md)

## docs

### Key decisions

- 2027-01-10 [What left the manual, and where it went](a-shorter-manual.md)

### Reviews

- 2027-01-08 [A newcomer reads the manual](a-newcomer-reads-the-manual.md)
- 2027-01-08 [An outside test of bands and recovery](tester-of-bands-and-recovery.md)
- 2027-01-08 [An outside test of followers, switching and narrow lines](tester-of-followers-and-switching.md)
- 2027-01-08 [An outside test of resizing, the roster file and the speed work](tester-of-resizing-and-the-roster.md)
- 2027-01-09 [The 67 leads that 0.5.0 left](leads-after-0.5.0.md)
- 2027-01-10 [The decisions of 0.7.0](decisions-of-0.7.0.md)

## execution

### Key decisions

- 2027-01-05 [Ratios that survive upgrades and a lying third](calibration.md)
- 2027-01-05 [A slash that only a real hour could find](timing-noise.md)
- 2027-01-06 [A workload that waits for memory, and lanes too noisy to check](noisy-lanes.md)
- 2027-01-06 [The executor in a worker process](worker.md)
- 2027-01-08 [Checking an executor before a launch](check-executor.md)
- 2027-01-08 [What a lane says under protocol 5](lanes-under-bands.md)
- 2027-01-09 [A change of speed in mid-block made a 4 s block read as 0 ms](speed-changes-in-mid-block.md)
- 2027-01-10 [A changed probe moved the time limits](a-changed-probe.md)
- 2027-01-10 [An executor's version, settings and folder](a-second-release-of-an-executor.md)
- 2027-01-10 [Confining the workers](confinement.md)
- 2027-01-10 [Lanes are handed a block's bytes, and `DataSource` is gone](handing-over-the-bytes.md)
- 2027-01-10 [Code is prepared outside a block's time](preparing-code.md)
- 2027-01-10 [Sampling the speed by the clock](sampling-the-speed.md)

### Fixes that were undone

- 2027-01-08 [Lanes that spared a low approval got an honest backer slashed](dragged-down.md)
- 2027-01-09 [A fetch that hangs under a lock still costs good blocks](a-lock-on-a-distant-store.md)
- 2027-01-09 [A swamped store looked like one that hangs, and the reverse](scouts-for-swamped-stores.md)

### Bugs

- 2027-01-06 [Checking a pass](narrow-passes.md)
- 2027-01-07 [Two deaths of the worker banned the test block](banned-test-block.md)
- 2027-01-07 [A bare quorum in which one lacks the data](bare-quorum-without-data.md)
- 2027-01-07 [A cheap opening made honest workers hang, and a lying backer went free](cheap-openings.md)
- 2027-01-07 [A busy lane never objected to an endless block](checks-put-off-for-ever.md)
- 2027-01-07 [A lost batch renewed a block's wait for its data](data-wait-after-a-lost-batch.md)
- 2027-01-07 [A block that killed the probe restarted every worker without end](death-in-a-probe.md)
- 2027-01-07 [The discount for noise could bring an overlong block down to `overrun`](discount-for-noise.md)
- 2027-01-07 [A run that had failed was kept](failed-runs.md)
- 2027-01-07 [A forging third got honest validators slashed](forging-third.md)
- 2027-01-07 [Blocks that hung the executor starved other shards](hangs-that-starved-other-shards.md)
- 2027-01-07 [Work on other threads between calls was not counted](helper-threads.md)
- 2027-01-07 [One spin of an executor could become an objection](hiccups.md)
- 2027-01-07 [One cap on a call's units was both too small and too large](lengths-of-calls.md)
- 2027-01-07 [One block's memory was held against another](memory-held-against-another-block.md)
- 2027-01-07 [Noisy machines were flagged as co-scalers](noisy-suspects.md)
- 2027-01-07 [Overflow checks in release builds let one datagram end every node](overflow-checks.md)
- 2027-01-08 [One crashing block starved its shard's good blocks](a-crash-that-starved-its-shard.md)
- 2027-01-08 [Hanging shards made the other shards' blocks late](rest-used-up-by-hangs.md)
- 2027-01-09 [A fine clock was taken for a coarse one](a-fine-clock-taken-for-coarse.md)
- 2027-01-09 [`check-executor` deleted a running node's downloads](check-that-swept-downloads.md)
- 2027-01-09 [Stores that hung shut the door on idle lanes](door-shut-by-waits-for-data.md)
- 2027-01-09 [Shards that began to hang at once cost the others their minute](hangs-in-a-row.md)
- 2027-01-09 [Late data ended sound workers on a quorum at once](late-data-ended-sound-workers.md)
- 2027-01-09 [The breach of P7 at a jitter of 0.25](noise-beside-a-liar.md)
- 2027-01-09 [One hung `release` stopped all releases](release-that-hung.md)
- 2027-01-09 [With several lanes, a second try ran in an equally worn worker](second-try-in-a-worn-worker.md)
- 2027-01-09 [A stuck lane among four cost good blocks](stuck-lane-among-four.md)
- 2027-01-09 [A block that looped as its run was dropped was accepted](untimed-teardown.md)
- 2027-01-09 [`check-executor` passed executors that hurt a network](what-check-executor-passed.md)
- 2027-01-09 [A full worker, or a lane without one, got good blocks rejected](workers-that-blamed-the-block.md)
- 2027-01-10 [A call's cost is measured in every slice](a-calls-cost-in-every-slice.md)
- 2027-01-10 [A forbidden act counted as a crash](a-forbidden-act-is-no-crash.md)
- 2027-01-10 [A lane took an early report for a pass, though the log could not take it](an-early-report-that-never-counted.md)
- 2027-01-10 [A node believed its confined worker](believing-a-worker.md)
- 2027-01-10 [The wait for late code used up a compiler's time to recover](late-code-and-a-compilers-fault.md)
- 2027-01-10 [Prepared code was copied, dropped and made again without end](prepared-code-kept-once.md)
- 2027-01-10 [Sleepers that turned urgent](sleepers-that-turned-urgent.md)
- 2027-01-10 [Two lanes of one validator each said hello](two-hellos-from-one-validator.md)
- 2027-01-10 [A machine's trouble counted against good blocks](whose-trouble-it-is.md)

### Reviews

- 2027-01-08 [Leads on workers](leads-on-workers.md)
- 2027-01-08 [Review of the lanes, the planner and the author under protocol 5](review-of-the-lanes.md)

### Replaced since

- 2027-01-06 [Checking before signing](checking-before-signing.md)
- 2027-01-06 [A lane that knows its error and waits for company](lane-company.md)
- 2027-01-07 [Among few, liars alone were company](company-among-few.md)
- 2027-01-07 [Hints at a third of the true time make blocks late](hints-at-a-third.md)
- 2027-01-07 [Hints, leaning and backing among few](hints.md)
- 2027-01-07 [Forgers who copy an outlier were company for it](leaning-between-camps.md)
- 2027-01-07 [Among four, a liar could lure a machine into a slash](lured-among-four.md)
- 2027-01-07 [A bare quorum beside one refusal could not meet](meeting-beside-refusals.md)
- 2027-01-07 [An older processor objected alone, against two approvals](objecting-alone.md)
- 2027-01-07 [Refusals are no company for an approval](refusals-are-no-company.md)
- 2027-01-07 [A lane signed against the only evidence](signing-against-the-voices.md)
- 2027-01-07 [A forging third could still get an honest validator slashed](slack-for-the-honest.md)
- 2027-01-07 [A lane was sure of itself after an upgrade that it had missed](sure-after-a-missed-upgrade.md)
- 2027-01-07 [Seven validators refused a good block without asking the seventh](the-seventh-voice.md)
- 2027-01-07 [Forgers could still get a witness slashed](witnesses-lean.md)
- 2027-01-08 [No one answered a block of about `overrun`](a-camp-across-overrun.md)
- 2027-01-08 [Fetching a block's data on demand](data-on-demand.md)
- 2027-01-08 [Lying hints had a good block refused](outvoted-in-a-sample.md)
- 2027-01-08 [Executors whose work is done in another process](sleeping-executors.md)
- 2027-01-08 [A tiny reading was signed alone](tiny-readings-signed-alone.md)
- 2027-01-09 [An outage during a backlog's first fetch got the whole backlog rejected](an-outage-made-a-line-look-quick.md)
- 2027-01-09 [Calls of a millisecond made a good block endless](calls-that-cost-more-than-their-units.md)
- 2027-01-09 [A source that hung showed no fault](hanging-source-without-a-fault.md)
- 2027-01-09 [Many waking neighbours made a sound lane look asleep](many-waking-neighbours.md)
- 2027-01-09 [Second instances of a data source broke sources that 0.5.0 ran](one-instance-of-a-source.md)
- 2027-01-09 [Four ways in which a data source failed all shards](one-shards-data-stopped-the-source.md)
- 2027-01-09 [The node's own queue of fetches got good blocks rejected](own-queue-blamed-on-the-block.md)
- 2027-01-09 [Good blocks were rejected when a later fetch was served first](requests-out-of-order.md)
- 2027-01-09 [One block's data ended every node](source-that-ended-its-node.md)
- 2027-01-09 [Speeds that flicker were misread both ways](speeds-that-flicker.md)
- 2027-01-09 [A node that had been away passed on blocks whose store was sound](time-that-a-node-missed.md)
- 2027-01-09 [A wait behind the node's other fetches counted as the block's time](turns-at-a-store.md)
- 2027-01-09 [The wasm example gave up on sound producers](wasm-example-gave-up-on-producers.md)
- 2027-01-10 [How a node spends its tries on a store](tries-at-a-store.md)

## faultsim

### Key decisions

- 2027-01-05 [Simulating whole nodes](fault-simulation.md)
- 2027-01-06 [Tests that can see a wrong verdict](judging-fault-runs.md)
- 2027-01-08 [Random plans could not lose a history, so testers had to](drawing-disasters.md)

### Bugs

- 2027-01-07 [Late verdicts on heights of about 4 s](heights-that-a-block-needs.md)
- 2027-01-07 [The fault simulation took its excuse from the nodes](judge-that-asked-the-accused.md)
- 2027-01-07 [Fault seeds that failed after the changes to lanes and disputes](seeds-that-protocol-4-changed.md)
- 2027-01-08 [Four late fault seeds: delays that add up](delays-that-add-up.md)
- 2027-01-08 [The fault simulation hunted a machine that had no process](hunt-of-a-seeker.md)
- 2027-01-08 [Objectors waited for ever beside a benched validator](objectors-beside-the-benched.md)
- 2027-01-08 [Two fault seeds missed their minute](seeds-at-the-limit.md)
- 2027-01-08 [What the slowest fault seeds wait for](thin-margins-of-fault-seeds.md)
- 2027-01-09 [The stories of seeds 40020641 and 40021034](stories-of-two-seeds.md)
- 2027-01-10 [The four failures of 0.6.0's last sweep](four-seeds-of-the-last-sweep.md)

### Measurements

- 2027-01-07 [Fault seeds that were late before 0.3.0](late-seeds.md)
- 2027-01-08 [Three fault seeds that fail in 0.5.0](last-sweep-0.5.0.md)
- 2027-01-08 [The last sweep of new fault seeds](last-sweep-of-fault-seeds.md)
- 2027-01-09 [Five causes of late verdicts that stay open](rows-that-stay-late.md)
- 2027-01-10 [A sweep of new fault seeds for 0.7.0](a-sweep-of-0.7.0.md)
- 2027-01-10 [The sweep before 0.7.0](the-sweep-before-0.7.0.md)

### Reviews

- 2027-01-08 [Review of the fault simulation's changes](review-of-fault-simulation.md)

## follower

### Key decisions

- 2027-01-08 [Followers](followers.md)
- 2027-01-10 [A follower answers 200 only on a proof](receipts-only-on-a-proof.md)

### Bugs

- 2027-01-07 [`wasm-follow` kept wrong books](books-of-the-follower.md)
- 2027-01-09 [A follower could not pass a gap that included its own last verdict](a-gap-with-the-followers-last-verdict.md)
- 2027-01-09 [One upstream without an uplink made a follower answer 503](an-upstream-without-an-uplink.md)
- 2027-01-09 [Nodes that lagged said that things did not exist](denials-by-laggards.md)
- 2027-01-09 [One client could make a follower refuse others' blocks](floods-through-a-follower.md)
- 2027-01-09 [A follower stayed in step with its proxy](follower-in-step-with-proxy.md)
- 2027-01-09 [Followers that listed each other never refused](followers-of-each-other.md)
- 2027-01-09 [A follower showed an earlier history only its stored handovers](heard-handovers-for-an-earlier-history.md)
- 2027-01-09 [The ninth follower of a line was never ready](ninth-follower.md)
- 2027-01-09 [One producer's backlog made a follower refuse others' blocks](places-beside-a-backlog.md)
- 2027-01-09 [A follower refused a report that counted](refusals-that-counted.md)
- 2027-01-09 [Three upstreams starved each other on a thin line](upstreams-on-one-thin-line.md)
- 2027-01-09 [A follower behind a follower was no witness](witness-behind-a-follower.md)
- 2027-01-09 [A follower behind a node without a seat was no witness](witness-behind-a-seatless-node.md)
- 2027-01-10 [A follower's question takes a detour past a mute validator](a-detour-for-a-followers-question.md)
- 2027-01-10 [An upstream with a full disk answered for a sound one](a-full-upstream-answered-for-both.md)
- 2027-01-10 [A producer sent its bytes as it was told, and they reached no one](bytes-that-reach-no-one.md)
- 2027-01-10 [A follower was no witness across a long handover](handovers-that-fit-no-request.md)
- 2027-01-10 [Requests that only waited kept out the one that was needed](requests-that-only-wait.md)
- 2027-01-10 [A follower kept the uploads that it had given up](uploads-that-were-given-up.md)

### Replaced since

- 2027-01-09 [A lone upstream can forge a receipt](forged-receipts.md)

## frozen

### Key decisions

- 2027-01-06 [Changing the rules under a running network](upgrade.md)
- 2027-01-08 [Freezing protocol 4, and carrying its open blocks into protocol 5](freezing-protocol-4.md)
- 2027-01-10 [Freezing protocol 6](freezing-protocol-6.md)

### Bugs

- 2027-01-09 [Freezing protocol 5](freezing-protocol-5.md)
- 2027-01-10 [A backup from before a switch lost its last verdicts](freezing-protocol-7.md)

## ledger

### Key decisions

- 2027-01-05 [How deep to re-execute](depth.md)
- 2027-01-05 [Sharing the work of disputes](sharing.md)
- 2027-01-05 [When to stop waiting for reports](stragglers.md)
- 2027-01-06 [Backlogs, censors who pass, and floods of objections](backlogs-and-floods.md)
- 2027-01-06 [A ledger that judges evidence and schedules nothing](evidence-ledger.md)
- 2027-01-06 [Stopping floods at backing](floods.md)
- 2027-01-06 [One order for backers and checkers, and the chance a day](one-order.md)
- 2027-01-06 [Who pays for a dispute that ends without a quorum](openers.md)
- 2027-01-06 [The backlog of an outage](outages.md)
- 2027-01-06 [A third that lies about its speed from the start](reference-cartel.md)
- 2027-01-06 [The right verdict whatever a third does](right-verdicts.md)
- 2027-01-06 [Seats change hands](seats.md)
- 2027-01-07 [Shards that send bad blocks, and a door for slow heights](bad-shards.md)
- 2027-01-07 [Protocol 4](protocol-4.md)
- 2027-01-08 [Adding and vacating seats](adding-and-vacating-seats.md)
- 2027-01-08 [Lying backers who went free](backers-who-went-free.md)
- 2027-01-08 [Changing shards and stakes](changing-shards-and-stakes.md)
- 2027-01-08 [Simulated liars and audits under protocol 5](liars-under-bands.md)
- 2027-01-08 [One band for each block](one-band.md)
- 2027-01-08 [A motion says what it takes for granted](premises-of-motions.md)
- 2027-01-08 [Provable work](provable-work.md)
- 2027-01-08 [The sets between two sets](sets-between-two-sets.md)
- 2027-01-08 [A lie in a reading must show](votes-that-must-show.md)
- 2027-01-09 [An open block was judged by a set that no era had](a-blocks-judges.md)
- 2027-01-09 [The planner ran good blocks' disputes out of their windows](good-disputes-overtaken.md)
- 2027-01-09 [Five lies that cost no stake, and one bench that is not earned](lies-that-cost-no-stake.md)
- 2027-01-09 [A third that objects to good blocks, and helps with no dispute](objecting-third.md)
- 2027-01-09 [One owner for a block's minute](owner-of-the-minute.md)
- 2027-01-09 [A sudden flood denied a working checker its dispute](sudden-flood.md)
- 2027-01-10 [An election is one handover](an-election-is-one-handover.md)
- 2027-01-10 [Disputes that old lanes left open](disputes-that-old-lanes-left-open.md)
- 2027-01-10 [Reports before a dispute opens](early-reports.md)
- 2027-01-10 [Parents and heads: only an acceptance waits](parents-and-heads.md)
- 2027-01-10 [Lack of data is never a verdict](parking.md)
- 2027-01-10 [Tosses: a skip list that counts at once](tosses.md)

### Fixes that were undone

- 2027-01-09 [Lying backers who were not drawn went free](backers-far-down.md)

### Bugs

- 2027-01-06 [Slots after a stolen key](slots.md)
- 2027-01-06 [A new network rejected its first good blocks](slow-first-test.md)
- 2027-01-07 [Blocks got 503s, and no alarm said so](alarm-at-the-door.md)
- 2027-01-07 [One pass in a bare quorum cost a good block](bare-quorum-one-pass.md)
- 2027-01-07 [Under old rules a full bench let liars object again](bench-under-old-rules.md)
- 2027-01-07 [Copied keys, and keys chosen before an upgrade](copied-and-chosen-keys.md)
- 2027-01-07 [No one spoils a key by copying it](copied-keys.md)
- 2027-01-07 [Costly shards made other shards late](costly-shards.md)
- 2027-01-07 [Liars who went free, and which of them must](liars-who-went-free.md)
- 2027-01-07 [A third could walk an unpinned reference](reference-walked-by-a-third.md)
- 2027-01-07 [Witnesses who could not be slashed waited for one more report](safe-by-one-report.md)
- 2027-01-07 [A lane that was busy for 12 s let lying backers keep their stake](slashes-lost-to-a-busy-lane.md)
- 2027-01-07 [A busy shard outran its eight places](spare-places.md)
- 2027-01-07 [A block whose data some lacked waited five minutes](stranded-blocks.md)
- 2027-01-07 [A dispute's window ran out while it waited for lanes](windows-in-a-queue.md)
- 2027-01-08 [A motion without premises cannot change the rules](bare-motions-of-rules.md)
- 2027-01-09 [A backlog closed every slot above a shard's highest](a-backlog-closed-all-later-slots.md)
- 2027-01-09 [A lying backer whose seat 0.5.0 handed over keeps its stake](a-leavers-vouch-from-protocol-5.md)
- 2027-01-09 [A handover gave silent liars a second window](a-second-window-at-a-handover.md)
- 2027-01-09 [A steady claim to be faster was never flagged](a-steady-claim-to-be-faster.md)
- 2027-01-09 [A block that most could not fetch was accepted](accepted-before-the-passes.md)
- 2027-01-09 [An honest lane of 0.4.0 could be benched by the upgrade](an-old-lane-on-the-bench.md)
- 2027-01-09 [Blocks that were told `busy` lost their slots, again](backlog-lost-its-slots.md)
- 2027-01-09 [Readings that agreed got no band](band-off-the-median.md)
- 2027-01-09 [`explain` guessed at protocol 5's benchings](benchings-that-protocol-5-left-unnoted.md)
- 2027-01-09 [Censors had three ways past the canvass](censors-beside-the-canvass.md)
- 2027-01-09 [Deaths after the roll call](deaths-after-the-roll-call.md)
- 2027-01-09 [A hello that was under way stood in for the answer to a roll call](hello-before-the-roll-call.md)
- 2027-01-09 [A replaced operator's last work had no proof](last-work-had-no-proof.md)
- 2027-01-09 [A bad block's late dispute missed the minute](late-dispute-without-a-quorum.md)
- 2027-01-09 [Liars who were too few, or too far down the order, went free](lone-vouchers.md)
- 2027-01-09 [A long `overrun` let lying backers go free](long-overrun-spares-backers.md)
- 2027-01-09 [An open block kept a margin that the larger set's liars could fill](margin-after-a-growth.md)
- 2027-01-09 [A motion that was outdated before the upgrade could still pass](motions-outdated-before-the-upgrade.md)
- 2027-01-09 [A third moved an unpinned reference fivefold](moving-an-unpinned-reference.md)
- 2027-01-09 [A seat's next operator could withdraw its predecessor's motion](orphaned-motions.md)
- 2027-01-09 [An outdated motion for a seat outlived the upgrade](outdated-motions-for-seats.md)
- 2027-01-09 [Outdated motions undid newer ones](outdated-motions.md)
- 2027-01-09 [A full log carried each dispute twice](readings-in-a-full-log.md)
- 2027-01-09 [A stolen key kept its say after it was replaced](retired-keys-kept-their-say.md)
- 2027-01-09 [A roll call counted dead nodes, and a vacating halted the log](roll-call-counted-the-dead.md)
- 2027-01-09 [Under a short window, one objection cut the wait for data short](short-window-and-slow-data.md)
- 2027-01-09 [A smaller set released a liar without stake, in silence](shrinking-freed-the-bench.md)
- 2027-01-09 [Disputes misjudged validators that waited for data](slow-data-and-disputes.md)
- 2027-01-09 [A block near twice the limit waited five minutes](tie-near-twice-the-limit.md)
- 2027-01-09 [A checker's timeout got no dispute](timeout-without-a-dispute.md)
- 2027-01-09 [Few checkers among many validators let a third fill a sample](too-few-checkers.md)
- 2027-01-10 [A growth that undid a won dispute](a-growth-that-undid-a-won-dispute.md)
- 2027-01-10 [A height that outlasted its term](a-height-that-outlasted-its-term.md)
- 2027-01-10 [A handover gave a silent liar a second window](a-window-for-a-newcomer.md)
- 2027-01-10 [A seat that was added during a switch halted the log](arrivals-behind-a-switch.md)
- 2027-01-10 [Old keys only vote](old-keys-only-vote.md)
- 2027-01-10 [Votes that outlived their bytes](votes-that-outlived-their-bytes.md)

### Reviews

- 2027-01-06 [An independent attack on protocol 3](protocol-3-review.md)
- 2027-01-06 [Review of protocol 2's rules](rules-review.md)
- 2027-01-07 [Tests of disputes that had never been seen to fail](ledger-tests-seen-failing.md)
- 2027-01-08 [Review of protocol 5's ledger](review-of-the-ledger.md)

### Replaced since

- 2027-01-05 [How many to draw](draw-sizes.md)
- 2027-01-06 [Draining a backlog](queue.md)
- 2027-01-06 [Two walks against a stalling third](two-walks.md)
- 2027-01-07 [Two honest lanes of a bare quorum refused a good block](refused-for-want-of-company.md)

## link

### Key decisions

- 2027-01-06 [Getting round a cut](detours.md)
- 2027-01-06 [Repairing fragments without knowing the delay](link-repair.md)
- 2027-01-08 [Finding the uplink's rate, and keeping to it](pacing.md)
- 2027-01-08 [History takes the room that is left](room-for-history.md)
- 2027-01-10 [One budget for what a node sends in answer to silence](a-budget-for-upkeep.md)
- 2027-01-10 [Host names with several addresses](names-with-several-addresses.md)
- 2027-01-10 [Blocks' data is to travel on the link, in coded shares](the-transport-for-data.md)

### Bugs

- 2027-01-06 [Replays and moved hosts](replays.md)
- 2027-01-06 [Thin lines with short queues](short-queues.md)
- 2027-01-06 [A wrong address must not stop the log](wrong-addresses.md)
- 2027-01-07 [A congested link hid a quick detour](congested-links.md)
- 2027-01-07 [Machines that were switched off filled the send buffer](dead-neighbours.md)
- 2027-01-07 [Twenty validators on lines of 500 kbit/s](deep-queues.md)
- 2027-01-07 [A node that missed a move could not learn it from the one that moved](missed-moves.md)
- 2027-01-07 [Links that passed no fragment of a message halted the log](narrow-links-without-repairs.md)
- 2027-01-07 [Links that dropped only full datagrams halted the log](narrow-links.md)
- 2027-01-08 [Two loops that kept thin lines full](full-lines-that-stayed-full.md)
- 2027-01-08 [Four faults at the socket](sockets-and-names.md)
- 2027-01-08 [A witness that knew only first addresses was cut off from the one that stayed](two-movers-and-a-cut.md)
- 2027-01-09 [A refused proposal wasted a view's timeout](a-refused-proposal.md)
- 2027-01-09 [One slow clock in a bare quorum stretched heights 25-fold](a-slow-clock.md)
- 2027-01-09 [Hung host names held up a start](hung-names-at-a-start.md)
- 2027-01-10 [A third that acts together starved the link](sure-shares-of-the-link.md)

### Replaced since

- 2027-01-09 [Telling a full queue from a cut](holding-back-in-a-crowd.md)
- 2027-01-09 [A queue that all lines share halted the log](one-queue-for-all-lines.md)

## node

### Key decisions

- 2027-01-06 [Catching up at the pace of the link](catch-up.md)
- 2027-01-06 [Keeping the minute when heights are slow](deadlines.md)
- 2027-01-06 [Seven fault seeds, four mechanisms](handover-faults.md)
- 2027-01-06 [One table of timers for each crate](timers.md)
- 2027-01-07 [What stayed late after the door was mended](late-after-the-door.md)
- 2027-01-08 [What a node's CPU goes into, and how far it can fall](budget-of-a-node.md)
- 2027-01-08 [Calls are answered at their source](calls-at-the-source.md)
- 2027-01-08 [Voters ask the missing before a block is rejected](canvass.md)
- 2027-01-08 [The signing record keeps its handovers](handovers-beside-the-record.md)
- 2027-01-08 [The history left with the seats](leavers.md)
- 2027-01-08 [Whole nodes that follow a changing set of seats](nodes-that-follow-the-seats.md)
- 2027-01-08 [A canvass that costs each voter the same in any network](sampled-canvass.md)
- 2027-01-09 [A voter's folder did not show what it had helped to make final](finalize-votes-wait-for-the-journal.md)
- 2027-01-10 [A backlog must not make heights dearer](a-backlog-that-costs-nothing.md)
- 2027-01-10 [Files of 0.5.0 or earlier are not believed alone](files-that-are-not-believed-alone.md)
- 2027-01-10 [Going on past lost hashes](going-on-past-lost-hashes.md)
- 2027-01-10 [A node that is behind fetches headers first, and then batches from many peers](headers-first.md)
- 2027-01-10 [Leavers that vanish before the elected have heard](leavers-that-vanish.md)
- 2027-01-10 [Witnesses' letters keep the bytes of 0.6.0](letters-that-never-change.md)
- 2027-01-10 [One owner for kept bytes](one-owner-for-kept-bytes.md)
- 2027-01-10 [One standing for the node, and one owner of a submission](one-standing.md)
- 2027-01-10 [Followers prove a continuation, and so do partly retired keys](proof-of-a-continuation.md)
- 2027-01-10 [Sheets: one signature for a validator's unlogged vouches](sheets.md)
- 2027-01-10 [What a height waits for among 1,023 validators](shorter-heights.md)
- 2027-01-10 [A staged program takes over at a handover](staged-programs.md)
- 2027-01-10 [A flood delays a hold, and no longer hides a witness](strangers-wait-in-turn.md)

### Fixes that were undone

- 2027-01-10 [The journal holds each batch's verdicts](verdicts-in-the-journal.md)

### Bugs

- 2027-01-06 [What a node does when it sees a fork](rival-histories.md)
- 2027-01-07 [The only copy of an early objection was told `repeat`](counted-and-told-repeat.md)
- 2027-01-07 [An empty `lock` made a folder a node's](empty-lock-file.md)
- 2027-01-07 [A restarting node warned ten times a second](flood-of-waits-in-the-log.md)
- 2027-01-07 [A leaver that missed its handover was never told](leaver-never-told.md)
- 2027-01-07 [The drill's liars had stopped lying](liars-who-did-not-lie.md)
- 2027-01-07 [Liars could ratchet log time ahead](log-time-ratchet.md)
- 2027-01-07 [A newcomer of another release took a seat that it could not use](newcomer-of-another-release.md)
- 2027-01-07 [New operators that restarted before their handover were in doubt](newcomers-that-restarted.md)
- 2027-01-07 [Old heights passed for the present](old-heights-on-a-slow-link.md)
- 2027-01-07 [A change of era behind one-way cuts halted a connected quorum](one-way-handovers.md)
- 2027-01-07 [A power cut just after `trust` halted the log](power-cut-after-a-jump.md)
- 2027-01-07 [Pushed moves kept a network on thin lines standing still](pushes-on-thin-lines.md)
- 2027-01-07 [A report was refused, and then counted](refused-and-then-counted.md)
- 2027-01-07 [A repair held up votes](repairs-on-the-loop.md)
- 2027-01-07 [A slow disk rested for 40 s between two short writes](rest-between-holes.md)
- 2027-01-07 [A node that had lost its key's handover served none of the earlier ones](seeker-that-served-nothing.md)
- 2027-01-07 [One stalled sync stretched every timeout by three times its length](stalled-syncs.md)
- 2027-01-08 [The proof of a later era was forgotten at a restart](forgotten-proof.md)
- 2027-01-08 [A running laggard dropped the witness's lock](laggard-dropped-the-lock.md)
- 2027-01-08 [A leaver's folder lacked the last height that it showed](leavers-last-height.md)
- 2027-01-08 [The lock of a history that was given up without a jump halts a restart](lock-without-a-jump.md)
- 2027-01-08 [A witness knew no address of those that went back](witness-without-addresses.md)
- 2027-01-09 [A continuation's own folder refused its file](a-file-that-its-own-folder-refused.md)
- 2027-01-09 [A lagging upstream ended a follower that had a gap](a-laggard-inside-a-followers-gap.md)
- 2027-01-09 [The advice to reset hid the way back](a-network-that-revived.md)
- 2027-01-09 [A node that waited for a release showed no lock](a-witness-that-waited.md)
- 2027-01-09 [An anchor that ends in a draft exposed no one](anchor-that-ends-in-a-draft.md)
- 2027-01-09 [A report that counted was told `late`](counted-report-told-late.md)
- 2027-01-09 [A flood kept a witness at an unknown address unheard](credentials-in-a-flood.md)
- 2027-01-09 [One 404 after another took 0.3 s each](denials-in-turn.md)
- 2027-01-09 [A node that learnt its seat from a proof dropped the rest of it](finalization-lost-with-a-seat.md)
- 2027-01-09 [A report that counted was told `late` after a restart](late-after-a-restart.md)
- 2027-01-09 [A node that could not know said `late`](late-from-a-node-that-cannot-know.md)
- 2027-01-09 [A dispute lacked the report of a leaver](leaver-needed-for-a-quorum.md)
- 2027-01-09 [A copy that was lost was never fetched again](lost-copy.md)
- 2027-01-09 [A producer's motion that was outdated before its shard's first block could still pass](outdated-before-the-first-block.md)
- 2027-01-09 [Pruning the journal forgot the drafts that a node had passed over](pruned-drafts.md)
- 2027-01-09 [Liars could use up a voter's refusals on another block](refusals-by-block.md)
- 2027-01-09 [Seed 614: a node on slow disks showed verdicts two seconds late](seed-614.md)
- 2027-01-09 [Snapshots from before a continuation replaced verdicts](snapshots-from-before-a-continuation.md)
- 2027-01-09 [Nodes with the old genesis file went on beside a continued network](snapshots-that-reach-an-anchor.md)
- 2027-01-09 [0.3.0 started on files that a later release had opened](third-release-on-newer-files.md)
- 2027-01-09 [`trust` took a record that its own data folder refutes](trust-ignored-the-journal.md)
- 2027-01-09 [A node that waited for a release dropped its follower's proof](waiting-node-dropped-a-proof.md)
- 2027-01-09 [Nodes that went back to the old program could hear no witness](witness-for-the-old-program.md)
- 2027-01-09 [Testimony passed between releases in one direction only](witnesses-of-another-release.md)
- 2027-01-10 [Verdicts that only an elected newcomer held were given up](a-newcomer-is-a-witness.md)
- 2027-01-10 [A stray node stopped a quorum](a-stray-node-stopped-a-quorum.md)
- 2027-01-10 [A burst leaves before the loop works on a batch](bursts-before-work.md)
- 2027-01-10 [Each start may be a restore](each-start-may-be-a-restore.md)
- 2027-01-10 [The status hid that the log waited for the elected](naming-the-elected.md)
- 2027-01-10 [An election halted because a voter could not hear the newcomers](newcomers-have-no-detours.md)
- 2027-01-10 [An election halted the log if a newcomer started on an empty folder](newcomers-on-empty-folders.md)
- 2027-01-10 [A wiped node also fetches back undecided blocks, by the rules that held at each verdict](refetching-after-a-wipe.md)
- 2027-01-10 [Seed 565 was late, since log time lost a trip with each new leader](seed-565.md)
- 2027-01-10 [`trust` took a leaver's votes for the newcomer's own](trust-and-a-leavers-votes.md)
- 2027-01-10 [`genesis --continue` refused the folder that the runbook picks](views-that-end-without-a-sync.md)

### Measurements

- 2027-01-07 [Where a shared host's CPU goes](cpu-of-a-shared-host.md)
- 2027-01-10 [What a vouch costs on its way to a vote, and the pace that it allows](cost-of-a-vouch.md)
- 2027-01-10 [Twice the capacity of the lines](overload-on-thin-lines.md)
- 2027-01-10 [Why `realistic` cannot take 2.5 s on 12 cores](the-floor-of-realistic.md)

### Reviews

- 2027-01-08 [Review of the courier, the record's handovers and the leavers](review-of-the-courier.md)
- 2027-01-10 [A second hour against 0.7.0: sheets, early reports, windows and short terms](a-second-hour-against-0.7.0.md)
- 2027-01-10 [A third hour against 0.7.0: chains, prepared code, and three claims of impossibility](a-third-hour-against-0.7.0.md)
- 2027-01-10 [An hour against 0.7.0's history, data and edges](an-hour-against-0.7.0.md)
- 2027-01-10 [Four finds in the refills and the ages](four-finds-in-the-refills-and-the-ages.md)

### Replaced since

- 2027-01-07 [Overlapping restarts in an upgrade halted the network for ten minutes](overlapping-upgrades.md)
- 2027-01-09 [An upgrade waits beside a lost folder and a backup (open)](upgrade-beside-a-backup.md)

## ordering

### Key decisions

- 2027-01-05 [Heights a second, and the length of a leader's term](pace-and-terms.md)
- 2027-01-06 [Leaders by lot, and timeouts that follow measurements](leaders.md)
- 2027-01-06 [Voting by locks, and a signing record outside the data folder](locks.md)
- 2027-01-08 [A failed term must not make a batch that fails again](batches-that-fail-again.md)
- 2027-01-08 [Proposals travel in coded pieces](coded-proposals.md)
- 2027-01-08 [A history begins with `lattice init`](explicit-first-start.md)
- 2027-01-08 [Quicker heights and a true clock on long paths](long-paths.md)
- 2027-01-08 [Files of 0.1.0 and 0.2.0 always count as possible copies](no-forensics.md)
- 2027-01-08 [Short terms while a skip list ages](short-terms.md)
- 2027-01-08 [A quarter of the voters rest in each view](spare-voters.md)
- 2027-01-08 [Spares leave long batches to the voters](spares-and-long-batches.md)
- 2027-01-08 [Hold back finality after a cold start, not work](the-hold.md)
- 2027-01-08 [Most datagrams were not the log's](what-a-busy-leader-sends.md)
- 2027-01-08 [What the log adds when machines die and return](what-the-log-adds-in-an-outage.md)
- 2027-01-09 [The drafts stay](drafts-or-silence.md)
- 2027-01-09 [The held line is a draft](drafts.md)
- 2027-01-09 [A first start of all validators had no hold](first-start-is-held.md)
- 2027-01-09 [A first start gave its witness only 3 s](hold-at-a-first-start.md)
- 2027-01-09 [Witnesses that hold no real certificate](witnesses-of-drafts.md)
- 2027-01-10 [An era that needs a newcomer loses its first term, and that stays](a-newcomers-first-term.md)
- 2027-01-10 [Proposals go through validators near the leader](near-helpers.md)
- 2027-01-10 [Terms of two views](terms-of-two-views.md)

### Fixes that were undone

- 2027-01-07 [A validator that was left out of a reset halted the new history](left-out-of-a-reset.md)
- 2027-01-09 [Censors who win six terms in a row: an attempt that was not kept](leaders-in-turns.md)
- 2027-01-10 [Contests for leading that ended late](contests-that-ended-late.md)
- 2027-01-10 [Proposing ahead gained nothing](proposing-ahead.md)

### Bugs

- 2027-01-06 [Knowing how many validators are up](roll-call.md)
- 2027-01-06 [Short queues drop whole messages](thin-lines.md)
- 2027-01-07 [An answer given too soon hid a rollback, and the log forked](answers-given-too-soon.md)
- 2027-01-07 [Batches piled up in memory while none was final](batches-in-memory.md)
- 2027-01-07 [Each hunted leader cost a second](hunted-collectors.md)
- 2027-01-07 [A validator that came back after `trust` halted the log](left-out-of-trust.md)
- 2027-01-07 [A lone record or journal of an early release passed for the original](lone-files.md)
- 2027-01-07 [Wiped nodes began the log again beside nodes that were reset](reset-beside-wiped.md)
- 2027-01-07 [Nodes that went back to before a move stopped listening too soon](restored-before-a-move.md)
- 2027-01-07 [Forty validators stall on thin lines](thin-line-stalls.md)
- 2027-01-08 [An era that ends in a hold](an-era-that-ends-in-a-hold.md)
- 2027-01-08 [Censors who won every term of a minute](censors-who-won-a-minute.md)
- 2027-01-08 [A witness that had lost its handovers was not heard](dormant-witness.md)
- 2027-01-08 [A network that held questions used up the listening time](held-questions.md)
- 2027-01-08 [The hold on slow heights](hold-on-slow-heights.md)
- 2027-01-08 [A running node kept the lock of a history that was given up](kept-lock.md)
- 2027-01-08 [The 20 s of listening push a restart on slow links past the minute](listening-on-slow-links.md)
- 2027-01-08 [The listening time ran out while a node heard no one](listening-to-no-one.md)
- 2027-01-08 [A witness at an unknown address was not heard within one era](unheard-witness.md)
- 2027-01-09 [Holders without a quorum said `holding` for ever](a-hold-that-never-ended.md)
- 2027-01-09 [Witnesses with only a draft let the rest go on](a-third-with-only-a-draft.md)
- 2027-01-09 [A witness without handovers could not be checked](ends-of-eras-in-the-record.md)
- 2027-01-09 [A handover did not expose founders on images from just after `init`](founders-on-first-images.md)
- 2027-01-09 [A dead peer used up the hold](hold-used-up-by-a-dead-peer.md)
- 2027-01-09 [A split, or a second joining, used up the hold](hold-used-up-by-a-split.md)
- 2027-01-09 [An outage used up the hold](hold-used-up-by-an-outage.md)
- 2027-01-09 [Old answers of peers that had joined used up the hold](hold-used-up-by-old-answers.md)
- 2027-01-09 [Witnesses that exposed only a third let the rest go on](laggards-beside-a-third.md)
- 2027-01-09 [A founder's first start deadlocked a restart](late-founder.md)
- 2027-01-09 [The listening before a first start ran out in an outage](listening-through-an-outage.md)
- 2027-01-09 [An upgrade in a hold of 0.5.0 still hid two kinds of rollback](marks-and-lost-folders-in-an-old-hold.md)
- 2027-01-09 [In a continued network, a newcomer took its predecessor's vote for its own](newcomer-after-an-anchor.md)
- 2027-01-09 [After an upgrade in a hold, only signers kept the witness's lock](non-signers-of-a-hidden-lock.md)
- 2027-01-09 [Each outage took 10 s of a hold](outages-in-a-row.md)
- 2027-01-09 [A late node's handover started the hold again](second-hold.md)
- 2027-01-09 [A rival's certificate took a node's lock away](unlocked-by-a-rival.md)
- 2027-01-09 [An upgrade in a hold of 0.5.0 hid the witness](upgraded-in-a-hold.md)
- 2027-01-10 [A spare was no witness of the view in which it rested](a-spare-is-a-witness.md)
- 2027-01-10 [A node took back a word that had not proved false](a-word-taken-back-in-vain.md)
- 2027-01-10 [Two restarts in the wait for the elected handed the network to a set that could not start](locks-that-are-no-votes.md)
- 2027-01-10 [A second that overtook its vote cost a view](seconds-after-a-hold.md)

### Measurements

- 2027-01-06 [What a height costs](cost-of-a-height.md)
- 2027-01-08 [A power cut of 900 real processes](power-cut-on-900.md)
- 2027-01-09 [What was swept after the drafts](sweeps-of-the-drafts.md)

### Reviews

- 2027-01-08 [Review of the hold and of anchors](review-of-rejoining.md)

### Replaced since

- 2027-01-05 [Fitting the consensus engine to a quorum of 600](ordering-engine.md)
- 2027-01-06 [Nodes that have lost their signing record](lost-records.md)
- 2027-01-07 [One rule for rejoining](rejoining.md)
- 2027-01-07 [An old disk beside a lost record replaced a verdict](stopped-quorums.md)
- 2027-01-08 [A node that called itself strayed, on a sound disk](a-false-stray.md)
- 2027-01-08 [A fork when exactly a third had strayed](exactly-a-third-strayed.md)
- 2027-01-08 [Verdicts that were notarized in a hold](verdicts-of-a-hold.md)
- 2027-01-09 [A witness of 0.5.0 that has only marks (open)](marks-of-the-last-release.md)

## pages

### Key decisions

- 2027-01-10 [What the live pages say of an outage, and how their links stay put](pages-in-and-after-an-outage.md)

### Bugs

- 2027-01-06 [Old disputes, and plots that fit](pages.md)
- 2027-01-07 [Live pages that said false things](false-pages.md)
- 2027-01-08 [More pages that said false things](more-false-pages.md)
- 2027-01-09 [Pages and the report said false things](pages-that-said-false-things.md)
- 2027-01-09 [Three tools that failed wrongly](three-small-false-answers.md)

## planner

### Key decisions

- 2027-01-05 [Starting before the dispute opens](head-start.md)
- 2027-01-06 [Several lanes on a validator](lanes.md)
- 2027-01-06 [Taking the plan out of the hashed state](planner.md)
- 2027-01-07 [Backlogs heavier than the envelope's](heavy-backlogs.md)
- 2027-01-07 [One rule for the door](one-door-rule.md)
- 2027-01-08 [How near disputes come to what the lanes allow](limits-of-the-lanes.md)
- 2027-01-08 [A planner that asks one question](one-question.md)
- 2027-01-08 [When every lane is slower than its ratio says](slow-lanes.md)
- 2027-01-08 [Where the slowest blocks wait](the-slowest-blocks.md)
- 2027-01-08 [A wait for data is no slow machine](waiting-for-data.md)
- 2027-01-09 [Slow errors and slow starts starved other shards](charging-for-wasted-lane-time.md)
- 2027-01-10 [Leaders choose windows by their queues](choosing-windows.md)
- 2027-01-10 [Crews before seats, and what did not help](crews-before-seats.md)
- 2027-01-10 [Blocks wait at the door while their shard's bytes queue on the lines](lines-at-the-door.md)
- 2027-01-10 [Relief on busy lanes, and after a heal](relief-on-busy-lanes.md)
- 2027-01-10 [The first seconds of an overload](the-first-seconds-of-an-overload.md)
- 2027-01-10 [What the slow lanes do in a dispute](the-slow-lanes-of-a-dispute.md)
- 2027-01-10 [Shards that keep their usual pace share a backlog](who-bears-a-backlog.md)
- 2027-01-10 [Work that follows capacity, and why an outage is still slow](work-that-follows-capacity.md)

### Fixes that were undone

- 2027-01-08 [Liars use the rule that spares the lured to get good blocks rejected](a-spared-liar.md)
- 2027-01-10 [Reserves for a block's stragglers gained nothing on machines](reserves-for-stragglers.md)
- 2027-01-10 [Waits on full lanes: fewer runs in the simulator, and no gain on machines](waits-on-full-lanes.md)

### Bugs

- 2027-01-05 [What a leader logs when it cannot log everything](overload.md)
- 2027-01-07 [A minute's backlog on heights of 2 s](backlog-on-slow-heights.md)
- 2027-01-07 [A third that claims lanes which it lacks](claimed-lanes.md)
- 2027-01-07 [Half of a small network refused a good block](even-splits.md)
- 2027-01-07 [A restarted network spent a third of its minute idle](idle-after-an-outage.md)
- 2027-01-07 [One peer's word could reorder a backlog](lies-about-waits.md)
- 2027-01-07 [False objections got good blocks rejected on busy lanes](objections-on-busy-lanes.md)
- 2027-01-07 [Overtaken blocks were refused for good](overtaken-and-lost.md)
- 2027-01-07 [A hot shard's backlog was overtaken](overtaken-hot-shard.md)
- 2027-01-07 [The slowest lane ran blocks that were lost already](runs-that-could-not-matter.md)
- 2027-01-07 [A censor's skip list left blocks without seats](seats-that-a-walk-skips.md)
- 2027-01-07 [Slot numbers decided who got in](slot-numbers-at-the-door.md)
- 2027-01-07 [Blocks that no one answers while lanes stand idle](stalled-blocks.md)
- 2027-01-07 [The last block of a backlog could need half a minute more](tails-of-a-backlog.md)
- 2027-01-07 [Liars who said that they could not run a block slowed every lane](unable-against-a-margin.md)
- 2027-01-07 [Load alone got a good block rejected as `unchecked`](unanswered-on-overloaded-lanes.md)
- 2027-01-09 [Three faults of the planner beside a third that withholds](planning-beside-withholders.md)
- 2027-01-09 [Shards without data made the others late](seats-that-only-wait-for-data.md)
- 2027-01-10 [Objections that made planning cubic](objections-that-made-planning-cubic.md)
- 2027-01-10 [One stuck block put every seat behind the disputes](one-stuck-block.md)
- 2027-01-10 [Sure places for too many shards](sure-places-for-too-many-shards.md)
- 2027-01-10 [Forgers kept blocks out of every batch](unchecked-entries-displace-none.md)

### Measurements

- 2027-01-09 [Backlogs and floods that stay late](lateness-by-arithmetic.md)

### Replaced since

- 2027-01-06 [Following the lanes' progress](forecast.md)
- 2027-01-06 [A planner for a ledger that schedules nothing](planning-by-forecast.md)
- 2027-01-06 [The wait for an undisputed block](seat-forecasts.md)
- 2027-01-07 [From 18 validators a slower processor objected alone](objections-need-company.md)
- 2027-01-07 [Among four, a quicker processor and a liar got an overlong block accepted](quicker-processor-and-a-liar.md)
- 2027-01-08 [A block that all find short is rejected if its camps lie too far apart](camps-too-far-apart.md)
- 2027-01-08 [Planning for classes and bands](planning-for-classes.md)

## process

### Key decisions

- 2027-01-10 [What the erasure code's first use cost, and what else a node's CPU goes into](what-a-first-use-costs.md)

## protocol

### Key decisions

- 2027-01-05 [Signatures: where the CPU goes](signatures.md)
- 2027-01-06 [One BLS aggregate for a dispute's alike reports](aggregation.md)
- 2027-01-06 [Keys chosen to win terms](ground-keys.md)
- 2027-01-06 [Rules that cannot keep the promises](safe-rules.md)
- 2027-01-08 [What an anchor says about a fork](anchors-after-a-fork.md)
- 2027-01-08 [Giving up history makes a new id](anchors.md)
- 2027-01-10 [An index of motions in each handover](an-index-of-motions.md)
- 2027-01-10 [Numbers beyond what a double holds](numbers-beyond-doubles.md)
- 2027-01-10 [A simulation's nodes pay once for each pairing](one-pairing-for-all-nodes.md)
- 2027-01-10 [One statement for a block: parent, data and code](one-statement-for-a-block.md)
- 2027-01-10 [The statement goes into the verdict](the-statement-in-the-verdict.md)

### Bugs

- 2027-01-06 [Where to check that a key is a key](key-checks.md)
- 2027-01-07 [A `slash_factor` of 1.6 got an honest validator slashed](least-slash-factor.md)
- 2027-01-07 [One lying backer can be behind two rejections](one-backer-two-rejections.md)
- 2027-01-07 [Rules that `genesis` took could break the promises](rules-that-break-promises.md)
- 2027-01-09 [Addresses that were mended in the genesis file had no effect](addresses-in-a-continuation.md)

## rules

### Key decisions

- 2027-01-10 [Windows, and the tries that they give to liars](windows.md)

## store

### Key decisions

- 2027-01-05 [A hand-written journal, and verdicts outside the database](storage.md)
- 2027-01-06 [Costs that grew with a network's age](age.md)
- 2027-01-06 [Repairing damage, and putting redb behind checksums](damage.md)
- 2027-01-06 [A newcomer to a network that has had many handovers](many-handovers.md)
- 2027-01-08 [Every folder names its owner](folder-labels.md)
- 2027-01-08 [The signing record's copies lie in two blocks](record-in-two-blocks.md)
- 2027-01-08 [`Sealed` keeps redb's contract](redb-contract.md)
- 2027-01-09 [Taking a continued genesis file erased what lay in and beside the record](leaving-a-history.md)
- 2027-01-09 [`reset` deleted another seat's data folder](reset-of-another-seats-folder.md)
- 2027-01-09 [One lost verdict kept all others from coming back](salvaging-old-verdicts.md)
- 2027-01-10 [A rival's backup cannot always be told from the node's own](a-rivals-backup.md)
- 2027-01-10 [Taking, rationing and keeping a block's bytes](keeping-a-blocks-bytes.md)
- 2027-01-10 [Serving only what the certified root proves](serving-what-the-root-proves.md)

### Bugs

- 2027-01-07 [Archive writes off the voting loop](background-writes.md)
- 2027-01-07 [An earlier release's backup passed for the original](backups-in-place.md)
- 2027-01-07 [A restore that left `lock` alone passed for the original](backups-without-lock.md)
- 2027-01-07 [A node that rejoined as an era ended was believed in the next](doubt-across-eras.md)
- 2027-01-07 [A plain restart pointed operators to `trust`](early-advice-to-trust.md)
- 2027-01-07 [A failed first start spoiled an upgrade with a linked key](failed-first-start.md)
- 2027-01-07 [A node took its own record for rolled back](false-rollback.md)
- 2027-01-07 [`/health` said 200 while verdicts were gone](healthy-without-verdicts.md)
- 2027-01-07 [One intact laggard spoke for a restored quorum](intact-laggard.md)
- 2027-01-07 [A key on ramfs got its record there](key-on-ramfs.md)
- 2027-01-07 [A reset by root left a folder that the service could not open](label-made-by-root.md)
- 2027-01-07 [A lost write in an index](lost-index-writes.md)
- 2027-01-07 [A machine id that was new at each boot made every record a copy](machine-id-at-each-boot.md)
- 2027-01-07 [A restore in place passed when there was no stamp](missing-stamp.md)
- 2027-01-07 [A newcomer was never seated once validators had moved](newcomer-after-moves.md)
- 2027-01-07 [A newcomer took the seat, and then could not run](newcomer-that-could-not-run.md)
- 2027-01-07 [New operators counted as wiped, and halted a quorum](newcomers-in-doubt.md)
- 2027-01-07 [An old signing record came back unchanged, and was believed](old-records.md)
- 2027-01-07 [A node that stayed broken after it had repaired `handovers`](readers-after-a-handover-repair.md)
- 2027-01-07 [The signing record was written over the secret key](record-over-key.md)
- 2027-01-07 [Backups of earlier releases passed for intact](released-backups.md)
- 2027-01-07 [A folder of an earlier release did not start without its journals](released-folder-without-journals.md)
- 2027-01-07 [A repair that overwrote sound verdicts](repairs-that-overwrite.md)
- 2027-01-07 [New containers lost every seal, and the network waited](seal-lost-with-a-container.md)
- 2027-01-07 [A spare seal put a node in doubt at every start](spare-seal.md)
- 2027-01-07 [An upgrade took an old record for the live one](stale-record-beside-a-key.md)
- 2027-01-07 [`trust` on a container's host did nothing](trust-on-the-host.md)
- 2027-01-07 [One unreadable sector of the record stopped every start](unreadable-record-sector.md)
- 2027-01-07 [A running node never read its latest handovers again](unscrubbed-handovers.md)
- 2027-01-07 [A wiped quorum began the log again](wiped-quorum.md)
- 2027-01-08 [`reset` emptied another network's folder that had lost its journals](foreign-folder-without-journals.md)
- 2027-01-08 [A first start destroyed the times by which it had judged](killed-first-start.md)
- 2027-01-08 [A restart on an early release halts its upgrade (open)](restart-in-a-pause.md)
- 2027-01-08 [A second restore deleted the mark of a copy](second-restore.md)
- 2027-01-08 [A witness without handovers is heeded again](witness-without-handovers.md)
- 2027-01-09 [A backup could not give back lost verdicts](a-backup-that-could-not-help.md)
- 2027-01-09 [A closed folder stayed locked for a moment](a-lock-that-a-child-kept.md)
- 2027-01-09 [A continuation's own node took the new history for a fork](an-archive-past-its-anchor.md)
- 2027-01-09 [`rotate` left an old key that it did not name](drafts-of-a-key.md)
- 2027-01-09 [A witness lacked the end of the restored nodes' era](ends-of-eras-in-the-journal.md)
- 2027-01-09 [A verdict that is lost everywhere hid later ones](past-a-lost-verdict.md)
- 2027-01-09 [A short backup's verdicts lost their proofs after a fork](proofs-of-a-short-backup.md)
- 2027-01-09 [A `reset` after `init` kept a continued network from beginning](reset-after-init.md)
- 2027-01-09 [The node said to reset, and `reset` said to start the node](reset-and-start-in-a-circle.md)
- 2027-01-09 [What root's `init` left in a service's way](roots-init-again.md)
- 2027-01-09 [A verdict was served before any folder showed its batch to count](served-before-its-certificate.md)
- 2027-01-10 [A failed read is no damage](a-failed-read-is-no-damage.md)
- 2027-01-10 [A thread for each file](a-thread-for-each-file.md)
- 2027-01-10 [An erased folder keeps no mark](an-erased-folder-keeps-no-mark.md)
- 2027-01-10 [Files that were found gone](files-that-were-found-gone.md)
- 2027-01-10 [Inodes, and the volume of `blocks`](inodes-and-the-volume-of-blocks.md)

### Measurements

- 2027-01-10 [Power cuts among 1,023 validators](power-cuts-for-0.7.0.md)

### Reviews

- 2027-01-07 [Leads on lost data and halts](leads-on-lost-data.md)
- 2027-01-08 [Review of folder labels, `init`, `trust` and the record's two blocks](review-of-folders.md)
- 2027-01-09 [Five leads on lost history and false alarms](leads-on-recovery.md)

### Replaced since

- 2027-01-09 [An index of a history that was given up denies verdicts if `tree` is lost (open)](a-foreign-index-alone.md)
- 2027-01-09 [Archive files of a history that was given up](archive-files-of-another-history.md)
- 2027-01-09 [More archive files of another history](foreign-archive-files.md)

## testnet

### Key decisions

- 2027-01-05 [What the audit reads, and what it excuses](audit.md)
- 2027-01-06 [Judging verdicts against the truth](right-answers.md)
- 2027-01-06 [The wait from submission](wait-from-submission.md)
- 2027-01-08 [Test machines that woke on cold caches](cold-slices.md)
- 2027-01-08 [Lines in the simulator](lines-in-the-simulator.md)
- 2027-01-08 [Scenarios and audits for a set that changes](scenarios-that-resize.md)
- 2027-01-08 [Sharing cores in the simulator](sharing-cores-in-the-simulator.md)
- 2027-01-10 [A test network on a chain's own executor](a-chains-own-test-network.md)
- 2027-01-10 [An attack that fits the bench](an-attack-that-fits-the-bench.md)
- 2027-01-10 [Outages in a run's report](outages-in-a-run-s-report.md)

### Bugs

- 2027-01-05 [One command on many machines](many-machines.md)
- 2027-01-07 [A lane's waits outlasted the ledger's deadlines](waits-past-deadlines.md)
- 2027-01-08 [A load that fed itself](a-load-that-fed-itself.md)
- 2027-01-10 [A run's client ran out of files behind a backlog](a-client-that-ran-out-of-files.md)
- 2027-01-10 [A test machine that read short](a-test-machine-that-read-short.md)
- 2027-01-10 [The audits could see neither a late chain nor lost bytes](an-audit-blind-to-late-chains.md)
- 2027-01-10 [Forty shards on thin lines](forty-shards-on-thin-lines.md)

### Measurements

- 2027-01-05 [The baseline](baseline.md)
- 2027-01-05 [Testing on many machines](scale-out.md)
- 2027-01-06 [What protocol 3 was measured on, and what still fails](final-sweeps-protocol-3.md)
- 2027-01-06 [Protocol 2 on many machines](protocol-2-many-machines.md)
- 2027-01-06 [Protocol 3 on 900 real processes](real-runs-protocol-3.md)
- 2027-01-07 [What the fixes of 0.4.0 cost on 900 real processes](cost-on-900-processes.md)
- 2027-01-07 [Release 0.3.0: what it was measured on, and what still fails](final-sweeps-0.3.0.md)
- 2027-01-07 [Slow disks, delay and thin lines on one machine](hard-schedule-on-one-machine.md)
- 2027-01-08 [Protocol 5 on 900 processes](bands-on-900-processes.md)
- 2027-01-08 [`peak-failure` and `chaos` on 900 processes](chaos-on-900.md)
- 2027-01-08 [The rates and the envelope of 0.3.0](rates-of-0.3.0.md)
- 2027-01-08 [Release 0.5.0 on many machines](the-release-on-machines.md)
- 2027-01-08 [The target on many machines](the-target-on-machines.md)
- 2027-01-09 [What the fixes cost on the main job](cost-of-the-fixes-for-0.6.0.md)
- 2027-01-09 [The last runs before 0.6.0](last-runs-for-0.6.0.md)
- 2027-01-09 [What the fixes of 0.6.0 cost on 900 processes](what-0.6.0-cost.md)
- 2027-01-10 [The floor of a dispute's wait](the-floor-of-a-dispute.md)
- 2027-01-10 [What 0.7.0 gained and cost on one host](what-0.7.0-cost.md)
- 2027-01-10 [Where the time goes at full size](where-the-time-goes.md)

### Replaced since

- 2027-01-05 [What a silent checker weighs](checker-weights.md)
- 2027-01-06 [Figures of protocol 1](protocol-1-figures.md)
- 2027-01-06 [Sweeps of protocol 2](protocol-2-sweeps.md)
- 2027-01-06 [The waits of 0.2.0 on 900 processes](protocol-2-waits.md)
- 2027-01-10 [Figures of 0.5.0, 0.6.0 and the pre-releases of 0.7.0](figures-of-the-pre-releases.md)

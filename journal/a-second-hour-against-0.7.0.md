# A second hour against 0.7.0: sheets, early reports, windows and short terms

Date: 2027-01-10 · Kind: review · Crate: node · Status: stands

A tester (a model that wrote none of the code) ran `8d0c64c8` on real processes. The subject was the work on speed since [the first hour](an-hour-against-0.7.0.md), and the fixes to that hour's finds.
All networks shared five cores with builds, at a load average of 200 to 400 on 32 cores. So the waits below show only that the minute held.

## The method

Clients sent good, invalid and overlong blocks to any node, at up to 40 a second and in bursts of up to 900. They also sent rival blocks, forgeries, and two or three versions of a false report, three in ten of them guarded.
Readers polled every node and resumed streams anywhere. Each request and answer was recorded, and the record was then held against this list from the promises, the README and the API's page.

| Promise | What the record must show |
|---|---|
| P1, P3 | Each dispute's decision, slashes and alarm follow from its reports by a rule that is written anew |
| P2 | One verdict for each number and slot on every node, with a proof that leads to the genesis keys, and all of them on every node at the end |
| P4 | One report for each validator and block, in the log and in the verdict |
| P5 | A verdict within 60 s of time with a quorum, also with a bare one, through detours, and on bad lines |
| P6 | Only reports that the clients made up are slashed |
| P7 | No bad block is accepted, and no good one is rejected unless P3 forces that |
| Receipts | A 200 leads to a verdict, a 4xx never counts, one version is told `counted`, and the same node shows at once what it has told |
| Reads | No 404 after a verdict was served, no gap or repeat in a stream, and stakes that follow from penalties and handovers |

## What broke

| # | Promise | What happened | Cause |
|---|---|---|---|
| 1 | A4 | One byte of a journal flipped, and the node was started once and stopped. `reset` and `init` then gave up five served verdicts without `--give-up`, at 2 of 8 places of the byte. At four others they named "1 verdicts" | A start wrote `last-final` anew from what the journal still held |
| 2 | P2 | Four validators and a follower went back to snapshots of 0.6.0. A follower of 0.7.0 behind that one showed its proof at once, one validator stopped and told no one, and three replaced a served verdict (1 of 1) | The first hour's find 2, one tier up. Its fix exempted followers |
| 3 | D4 | In a test of the ledger, a voter does not object to a rejecting batch that has an honest lane's refused early report in place of its corrected one | Any report stood for its author's answer. That was safe while honest lanes signed one |
| 4 | Capacity | By reading only: any validator could canvass all others about all open blocks. Each vouch is then signed and synced alone, as before sheets | A canvass had no budget, and had gained a side effect |

A journal that is damaged together with a lost `last-final` also passes an anchor unasked. Such a folder looks like a wiped one.

Three of the four have one shape: a rule that was right got a new neighbour. None showed under random faults. Two came from varying a fixed story by one step, and two from asking of each old rule what it had assumed.

## What held

Fourteen recorded runs among 4 to 10 validators had 448,000 requests, 26,676 verdicts, 399 disputes, about 450 faults and 22 handovers. The faults were kills, pauses, cuts in one or both directions, loss, and wiped, restored
or damaged disks. No good block was rejected, and no check failed but P5 on one shard that sent a bad block every 3 s, which is K24. Only the last six runs read back each receipt.

| Subject | Result |
|---|---|
| Sheets | Four validators at 40 blocks a second through 69 faults, most of them kills. Four with 600 shards and bursts: 7,768 verdicts, and a longest wait of 40 s |
| Liars inside the log | Forty processes at 40 blocks a second, with six censors, three equivocators, old and empty disks and a kill of all. Both audits passed |
| Early reports | 2,494 random scenarios of 4 to 150 validators in the simulator broke no promise. Of 7,867 bad blocks, 1,938 were punished, against 1,857 under 0.6.0 |
| Windows | The exact chance at 33 sizes from 345 to 1,998 is at most 4.8 × 10^−5 a day. We took the 810,000 seeds a day as given, and that count later proved too low. No real network was large enough to sample |
| Short terms | 25 networks of 0.6.0 were killed node by node under load, among flapping links. The node that had served most stayed down or was wiped. All resumed in 31 to 34 s and replaced nothing. Four recorded runs upgraded amid disputes |
| Rollbacks | Nine quorums went back to snapshots under load, and each was stopped by its one witness |

| Lines | Longest wait | Under 0.6.0 |
|---|---|---|
| A bare quorum of 7, 30% loss, an MTU of 1,280, ten blocks a second | 51 s | 90 s |
| A bare quorum of 6, 1.2 s each way | 33 s | 30 s |
| A bare quorum of 7, of which one is 0.4 s away | 22 s | 22 s |
| A bare quorum of 57, 10% loss, about six random links each | 15 s | 14 s |
| The same on a ring, with links to four neighbours on each side | 14 s | 21 s |
| Six other shapes of cut among 16 or 24, with no loss | 6 s | Not run |

Each row ran once, and 0.6.0 was a debug build.

## The first hour's finds

| Find | Now |
|---|---|
| 1, good blocks on busy cores | None of about 26,000 was rejected, and the logs that we read had no lane's warning. The host stole only about 1% of the time, so this is weak evidence |
| 2, a restored quorum of 0.6.0 | Mended for a follower behind a validator (2 of 2), and open behind a follower, as above. A validator as the witness is K39 |
| 3, verdicts given up unasked | Mended for six kinds of damage, in folders of both releases, and open after a start, as above |
| 4, 7 and 8 | Not mended. They are K66, K65 and K64 |
| 5 and 6 | Each has a test now. We ran neither on real processes |
| 9 and 10 | Mended. `submit` still waits out its time before it names the certificate |

## Our wrong guesses

We expected halved terms to let a node in doubt vote twice across an upgrade, and a new budget to starve detours among many dead peers. Neither showed.
Our own checker raised 81 false alarms, since it knew neither that pages without reports omit `extension` nor that newcomers now judge open blocks.

## After the fixes

All four finds were mended. The scripts for 1 and 2 now pass on real processes. Finds 3 and 4 have tests, which we read and did not run. A damaged journal without `last-final` now needs `--give-up unknown` too.

The recorded runs were then repeated with [chains](../docs/chains.md). Producers built on their own last block, made rivals, sent children before their parents, and went back to the head after a rejection. Motions set and removed heads.
The checker replayed the heads by itself, and held each acceptance, orphan and proved head to them.

| Build | Run | Result |
|---|---|---|
| `094590ed` | Two runs with chains: 2,162 verdicts, 79 faults, 7 handovers | All held |
| `a3eb5278` | Chains at 25 blocks a second, with outages: 1,638 verdicts, 42 faults, 5 handovers | All held |
| `a3eb5278` | An upgrade from 0.6.0 amid disputes, at a load average of 190 to 270 | **P5 broke.** 225 of 501 verdicts were late, by up to 62 s. None was wrong |
| `a3eb5278` | The same seed, at a load average of about 40 to 140 | All held. The longest wait was 29 s |
| `a3eb5278` | Forty processes at 250 blocks a second, on paths of 260 ms | **Not judged.** It fell minutes behind, and we ended it before its audit |
| A build with prepared code, from minutes before `f62cf0a1` | Chains at 25 blocks a second: 2,635 verdicts, 35 faults, 3 handovers | All held |

The two bad runs ran at the same time, as debug builds, beside other builds. Each of the upgrade's nodes got about a tenth of a core, and P5 assumes CPU to spare. That is the likely cause of both, but we did not run the large one again.
No recorded run used the release's last commit.

| Tried as a user | Result |
|---|---|
| A child behind a disputed parent | Its receipt, `explain` and the list of open blocks say that it waits, and its verdict follows its parent's |
| A motion back to a head that an earlier one had set | **It did nothing, and exited with 0:** "these changes have passed already". The command compared it with past motions, though blocks move a head too. Mended, and run again |
| 0.6.0's `submit`, `verify`, follower and Python client, on an upgraded network | They work. Its `explain` says of a new slash that a later protocol judged it |
| The wasmtime example by its manual, among 10, with a quarter of the default code, on a build from before it landed | 300 verdicts, the wrong block punished, and the head proved from the genesis file. We tried no bad code, no settings and no second release |

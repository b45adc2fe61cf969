# The outside check of 0.5.0

Date: 2027-01-08 · Kind: review · Crate: checker · Status: stands

A tester (a model that wrote none of the code) listed what the requirements and the manual promise. It recorded what clients sent and got back while real
nodes failed under load, and judged those records with a checker of its own.

**The run on the final product code (c719b75b) found no breach.** Earlier runs found [nine](#breaches). Seven are mended, and one is put down to the rig's own overload.
One is open: a handover that both adds and gives away seats can get good blocks rejected. The final run does not stage that case.

## Method

The checker follows `docs/formats.md` and the verdict rule, and shares no code with `checker/`, the Rust audit or the example client. The tester had seen a
copy of that client, and both use the same libraries for BLS and Ed25519. The checker takes seven true proofs from `vectors.json`, and refuses nine
of its forgeries. It was not tried on the two that use retired keys. The scripts are not in the repository.

One command runs eleven networks on new seeds in about eight minutes, five at a time, on four cores of a shared 32-core host. Each has its own network
namespace. The programs are development builds, beside the released 0.4.0. The genesis pins a reference machine eight times slower than the host, so that four
cores can run overlong blocks.

Most networks get about 1.4 blocks a second in bursts, spread unevenly over the shards. About one block in ten is invalid or overlong. Clients sign false
objections, false vouches and double reports with validators' keys, race two blocks for one slot, and forge signatures. They send to any node, read
every node's verdicts again and again, and resume event streams on other nodes.

*Faults* below means that up to a third of the validators at a time, and any follower, are killed, stopped, paused, cut off, wiped or restored from an old `tar` file.
Now and then all are killed at once, the network is split in half, or 15% of the datagrams are lost.

| Network | Validators | What happens |
|---|---|---|
| Life | 7, then 4 to 9 | It begins on 0.4.0 and switches. A roster then elects new sets, pays stakes and changes shards, beside faults and disputes at the handovers |
| By hand | 4 to 9 | Commands add, vacate and give away seats, change stakes and rotate keys, beside the same |
| Rough switch | 4 to 7 | The switch from 0.4.0 comes beside faults and a change of operator. One node may be upgraded late |
| Lapse | 7 | The new programs are paused, so that 0.4.0 runs 46 or 62 heights past the switch |
| Founders | 4, 6, 5 | Three founders go back to disk snapshots from before the growth. Only added seats know better |
| Disaster | 4 to 7 | A third lags, others go back to snapshots, witnesses may lose their folders, and nodes keep being killed |
| Crowd | 47, 52, 48 | The set grows to where spare voters begin, and 16 are hurt at once |
| Cartel | 7 to 10, or 10 to 7 | Just under a third lies in its votes, on blocks that stay open across the handover |
| Data | 7, 8 | The tester's own executor fetches data on demand, beside faults. Two shards' data is slow, late, missing or corrupt, or makes the source panic |
| Queue | 13 | One shard sends 20 blocks whose fetches hang, and a good one. The others send blocks of 5 MB |
| Sights | 4 | A shard is added and one retired, half of the nodes are paused, and a disk fills |

To test the checker, each run alters a true record in 29 ways, one at a time. Among them are a replaced verdict, a false certificate, an honest slash, an accepted
invalid block and a gap in a stream. The checker must name the matching promise each time, and it did in every run.

## The promises

The counts are the cases that were judged on the final code. One answer can hold many cases.

That run had seed 253068475, took 456 s, and saw a load of up to 16. It recorded 38,468 answers with 1,498 verdicts, 29 handovers and 103 drawn faults.
Of its 63 disputes, 14 spanned a handover. All 100 lies in them were slashed.

| Source | Promise | How it was checked | Cases | Breaches |
|---|---|---|---|---|
| P1 | Agreement with two-thirds is never slashed | From each dispute's reports | 474 | 0 |
| P2 | A quorum has signed each verdict | Certificates, paths and handovers, from the first genesis file | 28,525 | 0 |
| | It is the same everywhere and for ever | Each copy against the first that any node served | 45,786 | 0 |
| | None disappears | One header for each height, whose root is that of all earlier verdicts | 2,422 | 0 |
| | Wiped and new nodes get the whole history | Read from each node at the end | 117 | 0 |
| P3 | The verdict rule | R1 to R5, worked out anew for the block's own set | 63 | 0 |
| | Only a dispute slashes | Every other verdict | 1,435 | 0 |
| P4 | One report for each validator | Each signature, under the keys of the block's eras | 574 | 0 |
| | One version is told `counted`, and stays | Receipts against verdicts | 136 | 0 |
| P5 | A verdict comes within 60 s | From the first submission, adding up all the time that a quorum was up. The longest was 31.5 s | 1,607 | 0 |
| P6 | No honest slash | Every report that the tester had not forged | 474 | 0 |
| | Guarded reports share one band | Each dispute that has any | 55 | 0 |
| | No honest validator is benched or flagged as a liar | The lists of validators | 2,118 | 0 |
| P7 | No bad block is accepted | Invalid, overlong and withheld blocks | 160 | 0 |
| | A good block is accepted | None was rejected, even where P3 could have excused it | 1,304 | 0 |
| API, followers | No 404 for a verdict that was served | Asked again, also after wipes | 6,806 | 0 |
| | Pages leave nothing out | All pages, with those of single shards | 7,223 | 0 |
| | Streams skip and repeat nothing | Events across 756 resumptions | 1,822 | 0 |
| | One block holds a slot | Receipts against verdicts | 1,499 | 0 |
| | What is forged or refused never counts | The same | 264 | 0 |
| | No 500, and a 503 says when to retry | Every such answer | 19,770 | 0 |
| Stakes, work | Penalties and proved stakes are exact | A replay of all penalties and payments | 318 | 0 |
| | Counts of work only rise | Successive proofs | 2,424 | 0 |
| Changes | Commands tell the truth, and no key is lost | `verify`, `pending --wait` and `rotate` against the proofs | 141 | 0 |
| | A leaver is told when it may stop | Its folder was deleted then | 14 | 0 |
| Roster | It makes the file's changes once, and no others | Handovers and statuses against the files | 48 | 0 |
| Switching | A network of 0.4.0 switches by itself | Three networks | 3 | 0 |
| Data on demand | Missing data delays no other shard, not all validators fetch, and data is released | Waits, counts of fetches, and folders | 3 | 0 |
| | `check-executor` tells sound from flawed | Two sound executors and 17 flawed ones | 19 | 0 |
| Monitoring | Shards' figures are true | The API against the verdicts; the metrics and one page against the API | 2,381 | 0 |
| | Stalls are logged, and a full disk is foretold | One stall, and one disk that was filled and freed | 4 | 0 |
| Operating | No node crashes or reports a fork | Exits, logs and statuses | 147 | 0 |

Two networks ended waiting for their operators, as the manual says they must after such rollbacks. Their last 109 blocks had no verdict, and P5 does not cover that wait.

These were not checked:

- That a signer had synced its disk (P2). A kill keeps the kernel's cache, so no power cut here lost an unsynced write.
- Which of two racing reports was logged first (P4). A client sees only which one counted.
- P5 at the envelope's load, the speed goals, and the sampling bound. No network had over 52 validators, so none relayed its finalizations or reached the canvass's limit.
- Long round trips, thin lines, slow disks, and slow or noisy machines. So the mend of log time on long paths was not exercised.
- Leaders who censor or cheat in the log's votes, and upstreams that lie to a follower.
- `trust`, `reset`, `move`, continued networks, damaged files, the API's limits, and upgrades from before 0.4.0.
- The pages in a browser or with 341 shards, the wasm example, and installation.

## Breaches

The tester ran single networks first, and then the whole check on 6bebe91a, c0631e01, 7cf1a0fe and the final code. The last two had no breach. Loads are the host's load average.

| | Build, load | Promise | What happened | Now |
|---|---|---|---|---|
| 1 | Before 72efe644, 152 | P7 | Of eight validators, two lied. One handover added two seats and gave an honest operator's seat to a third liar, which makes 3 of 10. Open blocks kept their set of eight, in which three passes exceed `f`. **All four good blocks were rejected** as `unavailable`. Their data reached honest lanes 15 s late, to keep them open | **Open.** It lies in the ledger, and is a known issue with a test |
| 2 | cca79154, 94 | P7 | Twenty hanging fetches held a shard's places. **Its good block was rejected**, and no validator had asked for its data | Mended. It is accepted behind 20 and 45 such blocks |
| 3 | Before 72efe644, 100 to 640 | P5, the switch | Three nodes saw the switch just before it lapsed, and three just after. Four then ran 0.5.0 and three 0.4.0, and **the log stood still** until the run ended 330 s later | Mended |
| 4 | Before 72efe644, about 200 | A source's panic is an error | One block's data ended four of seven nodes, which halted the network | Mended before the feature landed |
| 5 | The same | `check-executor` names each fault | It exited 0 for an executor that exits, one that takes 6 GiB, and one whose result depends on its process. It named no cause for an abort, and had not ended after 40 s for a slow `begin` | Mended |
| 6 | 6bebe91a, about 50 | The same | It passed a probe whose work swings fourfold, in 5 of 11 runs | Mended |
| 7 | 23608c23, 28 | Errors name their cause | Just after the switch, `verify --work` says that the node lags. The node had said that there is no such proof yet | Mended, which the tester did not try |
| 8 | 89e8937d, up to 768 | The roster's status | It says `matched` once a newcomer's seat has passed, though that operator's payment is still to come. The rig went on to its next election, and two payments were never made | Mended |
| 9 | 89e8937d, up to 718 | P5 | In one rough switch, 123 of 201 blocks took over a minute, and up to 97 s. All verdicts were right | Put down to the rig: its networks asked for an estimated six cores of four. It was not repeated at that load |

Breach 1 has the same flaw as three in [the last outside test](tester-of-resizing-and-the-roster.md): an open block mixes two sets, and the assumption about liars holds only for each alone.
Pure growth and pure shrinking gave right verdicts beside the same liars.

One further run **replaced verdicts**, within a stated limit (89e8937d, load about 280). Three founders went back to snapshots, and the only witness had lost both copies of its handovers.
Another added seat had signed beside it until the end. When that seat was stopped earlier, so that only founders signed with the witness, they made nothing final, in two runs of two.
The known issue had spoken only of changed keys, and not of added seats.

## The tester's false alarms, and changes to the check

| Alarm | Cause | Change |
|---|---|---|
| `pending --wait` exited 3 | The rig had killed its node before it began | Such a command is repeated |
| A stall's line lacked the silent validators | It said `2-3`, and the check looked for `2, 3` | The pattern |
| A 409 had no cause | Its rival had no verdict, because of breach 4 | A rival must have been sent |
| The metrics lacked a shard | Validators leave a retired shard out on purpose, which the manual did not say | Exactly that omission is expected |
| Nodes panicked | Those were the liars' executors, which the tester made panic | Those lines are left out |

After breach 9 the blocks cost half the CPU, and came at up to 40% lower rates. After 7 the check waits until a node has a proof of work.
So the final run says nothing about those two.

The tester wrongly expected that a quorum of wiped or restored nodes with `--previous` left on would begin a new history under 0.4.0, and that the list of shards would fail while one is added.
A complete change of operators beside a sleeping founder, and newcomers at their predecessors' addresses, also broke nothing. Nor did fifteen further disasters: seven went on by themselves, and eight waited for their operators.

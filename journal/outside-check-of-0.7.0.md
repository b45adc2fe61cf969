# The outside check of 0.7.0

Date: 2027-01-10 · Kind: review · Crate: checker · Status: stands

A tester (a model that wrote none of the code) recorded what clients sent to real nodes and got back while those nodes failed, and checked the record against the promises.
It began on `2a8ee064`, found four bugs in carried data, and repeated the check with new seeds on `883c6a98`, after their mends.

**On `883c6a98` no verdict or kept byte was lost, and no answer was wrong. But the run at 200 blocks a second missed the minute,** on a host that the nodes themselves overloaded. One later run on an idle host kept it. That had another seed, so it does not explain the miss.

## The promises, and how each was checked

| Promise | Check |
|---|---|
| P1, P3 | Each dispute is judged again from its signed reports |
| P2 | All sightings of a verdict agree. Each proof holds under the genesis file, and each signed root is that of the verdicts that clients saw. At the end every node and follower serves the same pages |
| P4, and receipts | At most one of a validator's reports is told `counted`, and is the one in the verdict. A 200 gets its verdict, a 4xx never counts, and a forged block changes nothing |
| P5 | Every block has a verdict within 60 s of unbroken quorum. That counts from its first sending, from when its bytes are offered, or from its parent's verdict |
| P6, P7 | Only reports that the client forged are slashed. No bad block is accepted. A good one is rejected only as an orphan, or by P3 while at most a bare quorum is up |
| Reads and streams | There is no 404 for a final verdict, and pages have no gaps. Streams that move between nodes skip and repeat nothing |
| Chains | Each accepted block names the head, no orphan could have been next, and each proved head was one |
| Data | Every 200 has the right bytes. An accepted block's are never denied within `data_kept`, lie on some disk at the end, and are served then |
| Recovery and upgrades | Every node comes back with no operator, and exits as documented. After a staged switch all run the new program, and the first genesis file proves both protocols' verdicts |

## Method

The nodes were `lattice node` and `lattice follow` processes in a private network namespace, on one host of 32 cores that other work shared. The client followed the manual, and sent each try to a random node.
It sent good, invalid, overlong, rival and forged blocks, with and without parents and bytes. It withheld some bytes, and forged objections and vouches with validators' keys.

Nodes were killed, stopped, paused, cut off in one direction or both, wiped, restored from copies and snapshots, damaged, and killed during their repair. A third, over a third or all failed at once, and lines lost up to 30%.
The checker takes the formats of proofs from `examples/client.py`, and shares nothing else with the project. Its scripts are not in the repository.

**The checker can fail.** We planted 35 faults in a true record, one at a time, and demanded that the right check name each. It named all 35 on four records, and 34 on the fifth.
There a false orphan was caught only by other checks, since we had taken any later acceptance for the end of its parent's time as head. With that mended it names all 35 there too, and the five smaller records below still pass.

## Results on `883c6a98`

| Run | Validators | Faults | Verdicts | Disputes | Kept blocks | Longest wait | Broken |
|---|---|---|---|---|---|---|---|
| All kinds of fault, with motions and two followers | 7 | 34 | 1,095 | 50 | 514 | 32 s | Nothing |
| A staged upgrade amid faults | 10 | 28 | 1,227 | 35 | 543 | 40 s | Nothing |
| Two blocks lapse, one with a chain behind it | 5 | 46 | 839 | 32 | 422 | 30 s | Nothing |
| Blocks of up to 8 MB, kept for two minutes | 4 | 15 | 520 | 11 | 258 | 34 s | Nothing |
| A third fails four times, and over a third once | 48 | 6 | 1,329 | 20 | 285 | 18 s | Nothing |
| 200 blocks a second for 120 s: a wipe, and then a third killed, cut off and paused | 100 | 4 | 23,788 | 10 | 1,058 | **114 s** | **P5, for 2,342 blocks** |

Together they had 246,000 requests, 41,000 proofs, 242 slashes and 8,236 accepted blocks with parents. Six written stories also ended right: the four finds below, heads that motions move under load, and a door that one shard floods.

The first five runs are a second try on the same seeds. During the first, our own network of 100 took their cores, and the host's load rose from 70 to over 400. Three of them then had late verdicts, of up to 167 s, and nothing else broke.
Before that, 21 smaller runs on `2a8ee064`, `3717ee09` and `334a9b03` had 33,000 verdicts and broke no promise.

### The minute at 200 blocks a second

| Commit | Host | Delivered | Median and longest wait |
|---|---|---|---|
| `2a8ee064`, for 60 s | Full of builds | 7,338 of about 12,000 when the client gave up | 70 and 241 s |
| `3717ee09` | A build had 11 cores when we looked | All | 18 and 52 s |
| `883c6a98`, on another seed | Other work was to pause, and the load was 22 before it | All | 17 and 114 s |
| `883c6a98`, on seed 776, run afterwards by an author with the tester's script | Idle but for one simulation's tests | All 24,190, and no promise broke | 3.6 and 32 s |

A still earlier try is left out, since the client itself fell behind. In the second and third runs the network delivered about 110 blocks a second during the faults, and 210 to 230 at best. The late blocks waited at the door, and were then open for about 3 s.
The load rose to 340, so we take it that the nodes lacked the spare CPU that P5 assumes. We did not record the host's idle time in the third.
The client had at most 4,000 submissions under way, and a wait counts from the first of a block's, so these waits may be too short.

The third run was behind even before its first fault, and the one before was not. So we looked for a regression between those commits, and **could not decide**.

- Among 100 on a busy host, both collapsed: the longest waits were 181 s for the older and 70 s for the newer.
- Among 40 at 60 blocks a second, side by side and twice, a verdict cost 96 and 68 ms of CPU on the older, and 100 and 69 ms on the newer. They delivered as much. The longest waits were 8.8 and 1.9 s, against 15.5 and 4.1 s.

What is left to do is to run both alternately on an idle host, or on several.

## Finds

The first three came from reading the refetch after a wipe, and the fourth from timing it. Each was then shown on real nodes. The random faults found none of them, since a loss needs every holder to be wiped while one block is in the wrong state.

| Find | How it showed | Mend |
|---|---|---|
| A wiped node fetched nothing back for blocks without a verdict | A child waited for its parent while four nodes were wiped in turn, as the runbook says. It was accepted, and **no node had its bytes** | `7a9e53e7` |
| A second change of the data rules hid an earlier promise from the refetch | After such wipes **a block's bytes were lost** at 255 s of the 300 that were promised | `656d5cfd` |
| A longer `data_kept` applied to bytes that were already deleted | Their 410 became a 503, and a wiped node went on warning of files that no one had | `656d5cfd` |
| From 32 validators on, a node got closed blocks' bytes at nine a second at most | Among 36, a client got 7 a second and a wiped node 10. They now get 466 and 236 | `334a9b03` |

Reading also showed that a wiped newcomer could vote twice under `01381d68`, which [was undone](a-newcomers-first-term.md).

## What was not covered

- **Power cuts.** The folders were in memory, so no unsynced write was dropped.
- **Code, and a chain's own executor.** Blocks had data and parents, and ran the built-in workload.
- **Slow or thin lines, and full disks.** So the door's limit for bytes and the carrier's pacing were hardly used.
- **Tosses.** Mass failures among 48, 60 and 100 should call them, but no route shows a toss, so we cannot say that one took place.
- **Changes of keys and seats, elections, forks and continued networks.**
- **Nodes that lie in the log or about bytes.** The only lies were signed reports.
- **An upgrade from 0.6.0, or at the full rate.** The next release was this one with a higher protocol number.
- **More than 100 validators,** where a block's holders are a small share of all.

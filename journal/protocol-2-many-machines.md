# Protocol 2 on many machines

Date: 2027-01-06 · Kind: measurement · Crate: testnet · Status: stands

These runs were made before release 0.2.0. The faults on slow disks are among the reasons for [protocol 3](evidence-ledger.md).

Results of `lattice run --hosts` (how it works) and of `lattice node`. The machines were VMs whose traffic went
through tunnels that use their cores, and their processors vary. So CPU figures are rough, and cannot be set beside those
of one machine. Each run was made once.

## Scale

900 validators run four to a four-core machine, at a CPU share of 1 and an MTU of 1,500. The 225 machines lie on three sites
of 400, 300 and 200 validators, with round trips of 90, 150 and 220 ms.

```sh
HOSTS=$(seq -s, -f 'host%g' 1 225)     # on every machine, with its own name in --host
lattice run sites-calm --hosts $HOSTS --host host7 --out run --cpu-share 1
```

During `sites-peak` the smallest site is cut off for 45 s. Later the two large ones lose each other for 45 s, and reach each
other only through the smallest.

| Commit `ca8a97e` | `sites-calm`: 8 disputes a minute | `sites-peak`: 32 a minute, and the cuts |
|---|---|---|
| Disputed, from submission, p50 / p99 | 4.1 / 5.9 s | 7.0 / 23.2 s |
| From the dispute's opening | 1.5 / 3.3 s | 3.4 / 20.3 s |
| Undisputed | 2.5 / 3.9 s | 3.3 / 6.2 s |
| Targets for those three p99s | 9, 5 and 4 s | 18, 12 and 8 s |
| Verdicts; disputed | 800; 14 | 1,200; 85 |
| Bad blocks punished; good ones rejected | 10 of 10; 0 | 75 of 75; 0 |
| Protocol CPU, median node; busiest | 16.9; 29.6 ms/s | 21.0; 116.1 ms/s |
| Largest process | 43 MiB | 52 MiB |

P1 to P7 held in both. Disputes queue while the smallest site's lanes are missing. Traffic across the second cut is spread unevenly:
over the whole run the busiest node sent 6.2 MiB/s, and the median 75 KiB/s.

## Faults

Three networks of 60 `lattice node` processes of commit `0662af9` ran six to a two-core machine, with keys from `keygen`, the default rules,
40 shards and an MTU of 1,280. A quorum is 40. For each, `checker load` ran on an eleventh machine, which no fault
touched. It sent a block every 0.3 s, of which one in 20 was invalid, and false objections by 12 validators in turn. Most blocks take
microseconds, so these runs load the log and not the lanes.

**P5 and P7 broke for blocks sent while the disks were slow.** P1 to P7 held under every other fault. Each network ran once.

| | Processes and data, 9 minutes | Changes and an outage, 9 minutes | Links and disks, 7 minutes |
|---|---|---|---|
| Requests recorded | 48,456 | 51,552 | 36,500 |
| Invalid blocks rejected | 88 of 88 | 89 of 89 | 72 of 72 |
| Good blocks rejected | 0 of 1,889 | 0 of 1,910 | **4 of 1,540** |
| Blocks over 60 s | 0 | 0 | **8** |
| Slashes of false objectors; of others | 12; 0 | 11; 0 | 9; 0 |
| Checks that held; had no case | 28; 2 | 30; 0 | 25; 3 |
| Checks that broke | None | None | **`deadline`**, **`right-answer`** |

Waits run from submission to verdict, less any time in which no quorum was up or the network waited for its history.

| Processes and data | Median wait | Longest | Also |
|---|---|---|---|
| 20 lag, 10 are wiped and 10 restored from old copies. After 25 s, one that holds the history returns | 2.4 s | 13 s | Until then, all 576 reads of final verdicts got 503, and `status` named the wait. A verdict came 1 s after the return |
| 59 are wiped, and the last returns after 15 s | 2.3 s | 7 s | 503 and never 404. A verdict came 4 s after the return |
| Exactly a quorum and 500 ms round trips; three of it are wiped in turn | 4.5 s | 14 s | At most 8 s between verdicts |
| All machines lose power | 1.3 s | 5 s | A verdict came 3 s after the restart |
| Three machines lose power | 1.3 s | 10 s | |
| 20 are paused for 40 s, then 20 others for 15 s, then 30 for 11 s | 1.4 s | 18 s | |
| 20 leaders in a row are killed as they are drawn, in 23 s | 4.0 s | 24 s | At most 17 s between verdicts |
| A bit flips in `verdicts` on 30, and `index.redb` gets garbage on 18, while 6 are wiped | 1.2 s | 3 s | Nodes met damage 41 times, and repaired it each time |
| An empty node on a link of 1 Mbit/s | 1.2 s | 5 s | Ready in 14 s. Its 0.8 MB of verdicts alone take 6 s |

| Changes and an outage | Median wait | Longest | Also |
|---|---|---|---|
| 12 are down, half of them wiped, and 6 cut off. One rotates its key, one moves, and the seats of a live and a dead validator go to new operators | 1.3 s | 16 s | In force after 28 s |
| The absent return, into the new era | 1.2 s | 11 s | |
| 12 are cut off, 6 restored from before the changes, and the rotated one is wiped. Three rules change, and two rotate: one cut off, one killed meanwhile | 1.4 s | 21 s | The one that was cut off finished after the heal |
| 20 leaders in a row are killed during a rotation | 1.3 s | 24 s | |
| The network splits in half for 2 minutes, with clients still submitting and a rotation begun | 5.9 s | 12 s | None of the 431 blocks was wrongly rejected |
| After five handovers, 59 are wiped, and the last returns after 15 s | 1.3 s | 6 s | 503 and never 404 |

`lattice verify` proved all 1,999 of that network's verdicts against the first genesis file: as first served, with none to five handovers, and
again at the end. It proved the stakes too.

| Links and disks | Median wait | Longest | Also |
|---|---|---|---|
| Every disk does 10 operations a second for 80 s, and syncs take up to 4 s | 29.3 s | **86 s** | **4 good blocks rejected.** `status` named the slow disk |
| Straight after that, 1.2 s of delay each way for 60 s | 24.4 s | 42 s | |
| Straight after that, 24 and 30 reach each other only through one validator | 1.2 s | 6 s | |
| 30 are not heard by 24, with the same bridge | 1.2 s | 3 s | |
| 30% loss each way, with exactly a quorum | 8.7 s | 23 s | |

- **On slow disks, some blocks stay open for over a minute.** Heights took about 4 s. Eight good blocks were accepted undisputed after 64 to 86 s, all
  during the delay that followed. The cause is not known: only 2 of the 21 heights on slow disks counted over 1,000 reports,
  and a batch has room for 1,200 entries.
- **The four rejected blocks were each behind two of those eight in their shard.** They had no report after about 40 s in the log, and
  `overloaded` was raised.
- **Slow heights double the reports.** The median block had 46 on slow disks and 54 in the delay, where 26 is usual. That filled 5 of the delay's 14 batches.
- `approvals` counts any vouch beyond the first `backers`, as B3 allows. It cannot see whether that validator was drawn to check.
- A node that is cut off, or resumes from a pause, answers 404 for newer verdicts until it has them. No node denied one that it had served.

### With a test network

The scenario `outside-faults` only makes disputes, among 60 validators on ten machines. The faults below come from outside it, and the
checker records on the first host. `lab/` inflicts them.

```sh
lattice run outside-faults --hosts $HOSTS --host host7 --out run --cpu-share 0.05
```

| Seconds | Fault |
|---|---|
| 10–30 | Three machines are cut off |
| 40–60 | Three machines are not heard, but hear |
| 70–285 | 3% loss, 20 to 40 ms of delay each way, 5% duplicated, 10% reordered |
| 80–88 | One machine loses power, and with it all unsynced writes |
| 95–370 | Three wall clocks are an hour ahead, and three a day behind |
| 110–180 | The machines split five and five: no quorum |
| 215–235 | Three machines lose power |
| 255–275 | Three machines are paused |
| 285–365 | 5% loss and an 80 ms round trip; then 1% loss to the end |
| 295–307 | All but the first host lose power: no quorum |
| 340–360 | Three machines hear nothing, but are heard |
| 380–400 | Four and five machines reach each other only through the first host |

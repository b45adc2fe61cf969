# Power cuts among 1,023 validators

Date: 2027-01-10 · Kind: measurement · Crate: store · Status: stands

**The question.** 0.7.0 syncs less than 0.6.0: one sheet stands for many vouches. It also keeps blocks' bytes. Does a power cut that drops unsynced writes lose a verdict that a client saw, or an accepted block's data, at the target's load?
A killed process keeps its page cache, so one host cannot answer that, and it cannot carry 1,023 validators at 250 blocks a second either. 120 machines of eight cores are the fewest that have carried them with the median host under 60% busy. One more machine keeps its power, and runs `lab.eyewitness`.

The same machines first repeated `world-storm` and `world-outage`, [to find out which hosts are the busiest](where-the-time-goes.md#the-busiest-hosts-are-not-busy-with-us).

## Method

```sh
lattice run lab/power-cut.toml --hosts … --host … --out run --cpu-share 0.03 --seed 9503   # again after each cut
python -m lab.eyewitness watch urls seen --seconds 200
python -m lab.eyewitness check urls seen --until …
```

The load is `world-storm`'s 250 blocks a second, each with 10 kB of data. A cut kills a machine's processes and drops what its data disk was not told to sync. It does not tear a page.
The eyewitness asks random validators for new verdicts, from eight threads, so it sees a verdict within tens of milliseconds of the first nodes. With a doctored record it fails both of its checks.

## The first run, at `2a8ee064`

42 machines with 336 validators lost power at 34 s, and were started 18 s later. At 93 s the other 78 lost power, and those 42 again within 3 s. All were started at 100 s.

| | |
|---|---|
| Verdicts that the eyewitness saw before the restart | 19,474, and no two sightings differ |
| Nodes that served all of them afterwards, unchanged | 29 of 30, and then 60 of 60 |
| Accepted blocks whose data came back with the signed root | All 19,458; 120 needed a second node |
| Verdicts a second while the third was down | About 90 |
| The first new verdict after all were started | 41 s later, the hold included |

**Nothing was lost.** The one node of 30 stopped answering after 4,300 verdicts. Seven validators, six of them on one machine, were then saying 503 `catching-up`, and the first eyewitness took any refusal for the end of a history. It now waits. It had not noted which node that was, so this is an inference.

**But the backlog collapsed.** For 80 s the network gave about 200 verdicts a second, and then 10 to 60, on hosts that were 30% busy. 1,788 of 1,927 open blocks waited for their data, and the mean fetch took 9.7 s. We stopped the run at 357 s, with 12,000 blocks left, so P5 broke and the audit never ran.

Our first guess was the test's producer, which ignored `lacks_bytes` and doubled its pause past the two minutes for which loose bytes stay. That was a fault, but the smaller one.
A node that takes a block spreads its parts to their keepers, who drop them after 30 s unless the block is open. A block that waited at the door for longer was logged when only the first node had its bytes, and no log or hint names that node.
Each runner then sought one holder among 1,023, with about 500 messages for each of its 136 searches, at a limit of 300 a second. That takes minutes. No test had more than 150 validators and a backlog of over 30 s together.
Since `473c5a08` that node spreads the bytes again when the block is logged.

## The release, at `883c6a98`

**A first try gave no answer.** The cuts were the same, on seed 9703, and the network gave 250 verdicts a second within 15 s of losing the third. But a first host that rejoins offers all blocks whose verdicts it has not yet seen again, and during the hold it can see none.
With 28,000 of them it ran out of its 20,000 files, and stopped the run. A run that ends deletes its data folders, so the 22,287 verdicts that the eyewitness had seen could not be asked for. We started the validators by hand before we noticed that. The test's client still has that fault.

So the second try, on seed 9704, cut earlier: the third at 12 s for 8 s, and all at 44 s for 7 s. The load ended at 100 s.

| | |
|---|---|
| Verdicts that the eyewitness saw before the restart | 10,272, and no two sightings differ |
| Nodes that served all of them within a minute of the hold's end | 59 of 60. One gave no page for 30 s, and about 20 of the 1,023 were then behind |
| Accepted blocks whose data came back with the signed root | All 10,267; 187 needed a second or third node |
| The run's own audit, which compared all 1,023 nodes at the end | 24,975 of 24,975 verdicts. P1 to P4, P6 and P7 held |
| The last verdict | 123 s after the heal. **P5 broke for 8,535 blocks** |

**Nothing was lost, and the backlog now ends, but late** (K86). Its 14,000 blocks went at 115 a second on average. From 140 to 180 s only the 25 hot shards had blocks left, and they got about two verdicts a second each.
A block then had 67 entries for 34 runs, so many validators still said that they lacked the data. We kept no metrics of that time, and have not found why. The hosts were 52% busy at the median, and 88% at the most.

# Blocks' data travels in plain parts, through three keepers each

Date: 2027-01-10 · Kind: decision · Crate: carrier · Status: stands

This entry builds what [the plan](one-statement-for-a-block.md#carrying-the-data) and [the choice of a transport](the-transport-for-data.md) laid out, and departs from both in one point: no code spans a block.

## The problem

Each chain wrote its own transport, and a producer in the trial of 0.6.0 sent each block 39 times. The goals were one copy from the producer; a p99 of 400 ms from being asked to having 1 MB, among 150 validators at 20 blocks a second on four continents, with no uplink over twice the mean;
5 MB from one honest holder to all in 3 s; and under a fifth of a core at 80 Mbit/s each way. The longest round trip is 280 ms, so there is time for one request and no repair. At 0.1% loss, six fetches in ten lose a datagram.

## The options

Only the last row was built. The others' figures are arithmetic, or from the entry on the transport.

| Option | Spare bytes | Why not |
|---|---|---|
| Plain pieces, and the link's repair | None | 60% of fetches take a second round trip. The median was 690 ms |
| 20 coded shares of a block, of which 16 suffice | 25%, and more for absent keepers | The signed root cannot check a share. It needs a second root that no producer has signed, and a whole second path for when that one lies |
| One XOR datagram for each piece of 16 KiB | 7% | Two losses in one piece hit 0.7% of fetches, which is most of what a p99 may spend |
| Keepers push to those whom the log asks | None | It saves half a round trip. But every keeper would have to work out every validator's agenda |
| **Plain parts of 64 KiB, each with three spare datagrams and three keepers** | 5% | A keeper whose loop stalls delays its askers, where a code over the block would have let them do without it |

The shares had two jobs, loss and absent keepers, and each is cheaper alone. Loss is a matter of datagrams, so the code belongs inside one message on the link, where the sender is authenticated and nothing more must be trusted.
Absence needs only a choice of keepers, which costs two more copies in the whole network, against 35 for those who run the block. And a choice of three is usually a choice of a nearer one, so the median fetch is under the longest round trip.

A part is four pieces, aligned. It is then a subtree of the signed tree, and the tree over the parts' roots has the same root, so one path serves 64 KiB.

The keepers also make the tree for a dispute. A keeper that is asked for a part which it lacks gets that part from the holders, and holders serve keepers first. So no second protocol was needed for one holder.

## What the link needed

Reading the link showed four places where data would have hurt votes, even at the lowest priority. Each now has a separate account.

| Shared | What would have happened |
|---|---|
| A peer's allowance of 4,000 datagrams a second | One block of 5 MB would have made the receiver drop that peer's votes |
| The 8 MiB of messages that are kept for repairs | At 80 Mbit/s a proposal would have been forgotten after 0.8 s |
| The 4 MiB for messages that are partly here | The peer with the most loses it, and that can be the leader |
| Repairs and relays | They leave at the priority of entries |

The entry on the transport wanted the datagrams on another thread. They are still tagged and gathered on the node's loop. Only hashing, coding and deciding have moved.

## In virtual time

`cargo test --test carrying -- --nocapture` runs whole carriers on real links. Lines have 500 Mbit/s each way, queues of 20 ms and 0.1% loss, and computing takes no time.

| Among 150 | Result |
|---|---|
| 1 MB at 20 a second, 35 runs each, five validators down | A median of 206 ms and a p99 of 294 ms. 43.1 copies in all. The busiest uplink carries 1.83 times the mean over 3 s |
| The same while the links are still measuring their uplinks | A p99 of 522 ms, since the measuring trains overflow the queues |
| 5 MB from one holder, beside ten backers that serve garbage or nothing: first version | 1.6 and 2.9 s after two warm-ups, with 295 and 275 copies, of which the holder sent 17 and 34 |
| The same, after two changes that were not measured apart | 1.1 s, with 176 copies, of which the holder sent 7 |

In the first version, an asker whose keeper lacked a part went on after 150 ms, and so all 139 were soon at the holder. Now it waits 900 ms if the log names holders, since the keeper is then fetching the part. And a keeper asks eight holders at once in place of four.

## On real processes

`python -m lab.carrying` runs 150 validators on 32 virtual cores of an AMD EPYC, with their folders in memory. Each socket delays and drops what it sends, and downlinks have no limit.

| 1 MB at 20 a second, after 15 s of warm-up | Median wait for the data | p99 | Mbit/s on each line | Host busy |
|---|---|---|---|---|
| First version | 21 s, 26 s, and a run that did not end | 52 s, 63 s | 87 | 99% |
| It measures its uplink again, and shards take turns | 8, 12, 23 s | 20, 33, 54 s | 93 to 114 | 99% |
| Spare duties fetch only near the front of the order | 0.38 s, 4.3 s, and a run that did not end | 1.4 s, 12 s | 70, 112 | 88%, 97% |
| Patience follows the median delay | **0.33, 0.34, 2.4 s** | **0.90, 0.97, 6.2 s** | 61, 62, 102 | 87%, 87%, 95% |

**The goal of 400 ms is missed on this host.** In the two better runs a node's loop waited for a core for a third of the time, and the busiest uplink carried 1.5 and 1.6 times the mean (1.7 in the third). [On separate machines](#on-machines) it was worse.

**The first two rows are a collapse that virtual time could not show.** The first seconds are slow, since all 150 measure their uplinks at once. Two loops then fed on that.

1. The planner invites every idle lane to a late block, and each fetched it as soon as anyone had run it. That made about 90 fetches a block in place of 35, and all 150 fetched each undisputed block of 5 MB. [The entry on handing over the bytes](handing-over-the-bytes.md) has the rule that replaced it.
2. A request was repeated to another peer after a fixed time. On a full host every answer is late, so every part came several times. A node now waits three times the median delay of its last 31 answers, which a lying third cannot set.

With both changes all three runs were recovering by their end, the worst from a p99 of 7 s to 2.9 s. We took that for the end of the collapse, and the runs on machines showed that it was not.

| The other goals | Result |
|---|---|
| Bytes that a producer sends | One copy. The node that takes it sends one more, or three if it has at most 256 KiB |
| 5 MB given to one validator, with lying backers | The last of 150 had it after 2.2, 2.3 and 2.8 s, with a median of 1.2 s. In each run 3% of the fetches were overtaken by the verdict. That was the second row's version. The holder took the bytes at its door, so it had begun to spread them; only the test in virtual time has a holder that spreads nothing |
| CPU at 73 Mbit/s each way, among ten on loopback | 0.075 of a core more than the same run without bytes: 0.25 against 0.17, lanes included. The loop rose by 0.053 and the thread `carrier` took 0.028. It is one run on a busy host, with offload and without a network card. The largest item is the link's tag on each datagram |

0.6.0's wasm example was not run beside these. Its 39 copies are the trial's figure.

With `--data`, the fault simulation passed 226 of 228 seeds, over two versions. One failure is K83. In the other, an election came 30 ms after the check's client had asked its nodes, and the seed passes now that the client asks again.
We did not compare traces with those of the version before, so that networks without data behave seed for seed as they did is not shown.

## Wrong guesses and failures

- **The rate stayed at 95 Mbit/s on lines of 500.** The carrier holds its backlog back, so the link saw no reason to measure. We made it measure once when data first moves. But on a busy host a train is held up and shows nothing, and the next came after ten minutes:
  24 validators that needed 160 Mbit/s fell two minutes behind. The link now measures again after 2, 4 and 8 s and so on, while data takes over half of its rate.
- **Limits starved quiet shards.** Each fetch that a limit held back tried again on its own timer, so a shard with 100 withheld blocks had 100 chances to another's one. We found this by reading. All now wake at one moment, and pass in their shards' turns.
- **An election lost the bytes.** A tester (a model that wrote none of the code) replaced all four validators 75 s after an acceptance, and no one could get the block's data, though all leavers still ran. We had thought only of the seated.
  Handing the folder over would take hours at the quota, so leavers now serve on demand, and are told to stay for as long as they keep anything. They have no link, so the carrier's messages go in the courier's letters, and the carrier takes a leaver for one more peer.
  Nothing repairs those letters. A message's id is its hash, so that a second copy fills the gaps of the first.
- **The first tests' limits were guesses.** One story took 38 s where 20 were allowed. Its log showed that every honest node had the bytes within 1.5 s, and that the plan had four faulty validators of ten: three drawn backers, and one that no one would serve. The stories now compare with the same plan without bytes.

## What is left

- The door knows each shard's quota, but not what the lines carry. Quotas that add up to more than the lines can fetch make verdicts late. The one such run raised the alarm `overloaded`, and had waits of 134 s.
- A thin line wastes much. At 4 Mbit/s, 16 copies moved where 8 were needed, and the first block took 23 s, since the link begins at 95 Mbit/s.
- On a line of 512 kbit/s a client got no block of 20 kB or more within a minute (seed 101 with `--data`, K83). We guessed that probes, which no limit on bytes covers, kept the queue full. [Charging them](carrying-the-data.patch) did not mend the seed, and took the test at 4 Mbit/s from 23 s to 31 s, so it is out. The cause is not known.
- Requests are paced at the uplink's rate, so a faster downlink is not used.
- The link tags each datagram alone, which BLAKE3 does poorly at 1,232 bytes. Tagging a burst's datagrams side by side might save a quarter of the cost.

## On machines

**The question.** Is the p99 of 0.9 s the transport's, or that of a host which is 90% busy? One machine of 32 cores cannot hold these 150 validators with cores to spare. About one core each takes 19 machines of eight, so we run `steady.toml` on those, with three new seeds.

**It was far worse there, and the question is open.** In three runs of `ed01a387` for 45 s, all promises held, but the network delivered about 12 of the 20 blocks a second. A fetch took 3.0 to 4.3 s at the median and 10 to 16 s at p99, and a verdict 24 to 27 s at p99.
The machines were no better hosts. They were 62% to 70% busy at the median, of which the validators and lanes were about 40 points, and a loop lacked a core for 320 ms a second. Each had to pass 800 Mbit/s each way through its virtual network, which we had not counted on.

But the runs show a fault of ours too. A block had 58 runs where 35 do, and a validator took in 93 Mbit/s where 42 do. Slow fetches make the planner ask more validators, who fetch too. So with data, waiting still creates work.

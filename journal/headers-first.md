# A node that is behind fetches headers first, and then batches from many peers

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

## The problem

In `world-outage` among 1,023 real validators on 120 machines, at `8d0c64c8`, the fastest 245 were cut off from 30 to 70 s. The network still made only about 170 of its 250 verdicts a second
long after the heal. The traces show why: those nodes first saw a block in the log again 12 to 45 s after the heal, and 24 s at the median.

A snapshot is taken every 64 heights, so a node needs up to 63 batches after it. Each was about 270 kB, as worked out from the bytes sent and the heights' length. A batch is asked for by its digest,
which only its child names, and a page of 128 kB then holds just one. So they came one after another from one peer, and each took two round trips or more. The log made a new one every 0.66 s.
At 6.7 blocks a second a page holds dozens of batches, which is why no earlier run showed it.

The model of lines in `node/src/tests/links.rs` reproduces it: 63 batches of 250 kB take 31 s over 100 Mbit/s and 150 ms. The bytes alone need 1.3 s.

## The options

| Option | Why not |
|---|---|
| One long item with all the batches | One peer sends at most 2.7 MB/s, so 6 s at best. Nothing can be checked before its end, and the peer must copy 16 MB for each asker |
| Start the next batch once the first piece shows its header | It still takes a round trip for each batch, which is 9 s at 150 ms |
| More frequent snapshots | They are part of the protocol, and each costs every node an encoding of its ledger |
| **Fetch the headers, and then many batches at once** | Chosen. The other three were only worked out |

A node asks for headers only after a run of batches has filled a page, so small networks fetch as before. Each run goes to the fastest idle peer, or to a new one. One run may be under way for each 100 pieces a second
of the fastest flow, so a thin line still carries one.

## The figures

These are the seconds for 63 batches of 250 kB from 20 peers in that model, as the range of three seeds. *Busy* peers stall for up to 180 ms in every 660, on a line with 0.1% loss and a queue of 20 ms.

| Line | One at a time | Up to 8 at once | **Up to 16** | Up to 12, one for each 200 pieces a second |
|---|---|---|---|---|
| 100 Mbit/s, 20 ms | 6.5 | 1.5 to 1.6 | 1.6 to 1.7 | 1.6 to 1.7 |
| 100 Mbit/s, 280 ms | 39.7 | 6.5 to 6.6 | 4.1 to 4.5 | 5.1 to 5.3 |
| 100 Mbit/s, 150 ms, busy | 30.4 to 33.2 | 5.9 to 6.0 | 4.6 to 4.7 | 5.8 to 5.9 |
| 20 Mbit/s, 100 ms, a queue of 20 ms | 31.4 | 8.7 to 9.1 | 8.7 to 9.1 | 8.8 to 9.4 |
| 5 Mbit/s, 100 ms | 41 to 42 | 33 to 39 | 33 to 39 | 42 to 46 |
| 2 Mbit/s, 40 ms | 87 to 88 | 96 to 101 | 96 to 101 | 88 to 91 |
| 512 kbit/s, 40 ms | 369 | 370 to 371 | 370 to 371 | 370 to 371 |

## On real processes

48 validators on the four continents of `world-host` were offered 400 tiny blocks a second. That is more than their 16 cores carried, so heights took 0.63 s and batches were large.
Three groups of four were cut off at 5 s, and came back at 26, 32 and 38 s. Old and new ran side by side on the halves of a virtual AMD EPYC, as one release build with a switch.
Cells are the seconds from a node's heal until it first saw a block in the log, as the median of the twelve and the longest.

| Seed | One at a time | Headers first |
|---|---|---|
| 8502 | 8.4, 13.8 | 5.5, 10.3 |
| 8503 | 7.4, 12.4 | 4.1, 6.1 |
| 8504 | 7.4, 10.6 | 4.3, 5.7 |

The gain is smaller than the model's. These nodes lacked under 50 batches, and some of their peers were only 20 ms away. The host was 89% busy, and its own host took some of its time.
Blocks waited up to a minute in all these runs, so they say nothing about waits.

## On 120 machines again

`world-outage` ran once more at `8fa6c1a0`, which has many other changes too.

| | `8d0c64c8` | `8fa6c1a0` |
|---|---|---|
| From the heal until a returned node sees the log, s: median, 90%, last | 23.6, 33.8, 44.5 | 10.6, 13.8, 37.5 |
| Verdicts a second in the 20 s after the heal, and in the 25 s after those | 164, 181 | 168, 213 |
| Datagrams that hosts dropped | 300,000 | 597,000 |
| p99 waits, disputed and undisputed, s | 44.1, 43.1 | 42.9, 40.7 |

**So the nodes return sooner, and the waits hardly gain.** Our guess that the missing lanes held the network back was wrong, or not the whole cause: with all back it still made under 250 verdicts a second.
The rate fell to 64 a second just after the heal, but that dip began 7 s before it. The further drops may come from 16 peers that send at once; the records cannot tell.

## What it costs

Flows that share a full line crowd each other. At 2 Mbit/s the fetch takes 13% longer, and at 20 Mbit/s with a short queue peers send 1.4 to 1.55 times the batches' size, against 1.2.

## The snapshot beside the batches

At `f1788e5b`, four returned nodes of `world-outage` knew that they were behind 2.5 s after the heal. They installed the snapshot 3 to 4 s later, and had executed the 21 heights above it 1.6 to 3 s after that.
The snapshot was asked for only once those batches had come. The headers name it, so it now starts with them, on a line that has room for several runs. These are the model's seconds for 41 batches and a snapshot of 3 MB, on three seeds.

| Line | Afterwards | Beside them |
|---|---|---|
| 100 Mbit/s, 20 ms | 2.3 to 2.4 | 2.0 to 2.2 |
| 100 Mbit/s, 150 ms | 3.6 to 3.7 | 2.6 to 2.7 |
| 100 Mbit/s, 280 ms | 5.1 to 5.2 | 3.5 to 3.7 |
| 20 Mbit/s, 100 ms | 7.5 to 8.5 | **7.9 to 9.5** |
| 2 Mbit/s, 40 ms | 79 to 84 | 77 to 85 |

It still comes from one peer. Nothing can be checked before its end, so pieces from several would let one liar spoil all, and beside the batches it adds only 0.3 s on long paths.

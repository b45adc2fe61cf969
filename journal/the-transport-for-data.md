# Blocks' data is to travel on the link, in coded shares

Date: 2027-01-10 · Kind: decision · Crate: link · Status: stands

This entry chooses a transport. [What was then built](carrying-the-data.md) uses the link, but has spare datagrams in place of coded shares.

## The question

[The plan](one-statement-for-a-block.md#carrying-the-data) has a validator ask about 16 keepers for a sixteenth each of a block of 1 MB. The goals are a p99 of 400 ms from being asked,
over round trips of up to 280 ms, and under a fifth of a core at 80 Mbit/s each way. We expected the link to win on the wait and to be at risk on CPU.

[The patch](the-transport-for-data.patch) adds the program that measured both. Each node has a thread and a real UDP socket on loopback. A share is 64 KiB, which the link sends as four messages at its lowest priority,
and QUIC (`quinn` 0.11.12 with `ring`) on a stream of a standing connection. *Wide* QUIC starts with a window of 4 MiB in place of about 12 kB.

## CPU

Nine nodes each send and take 80 Mbit/s. Cells are cores for one node, kernel included, in three runs of a release build on a virtual AMD EPYC. The first run's host was short of CPU.

| | With segmentation offload | Each datagram alone (`gso_max_segs 1`) |
|---|---|---|
| The link | 0.207, 0.116, 0.109 | 0.253, 0.152, 0.149 |
| QUIC | 0.125, 0.088, 0.076 | 0.139, 0.118, 0.108 |

The link already sends and receives with offload, which saves it about a quarter. It meets the goal on a quiet host, and QUIC is a quarter cheaper though it also encrypts.
No figure includes a network card's driver, hashing the pieces, or decoding.

## The wait

One node asks 20 holders at once, twice a second, over 280 ms. A relay delays datagrams and loses them one by one. No line has a rate limit. Each run has 100 fetches, and cells are
milliseconds, as the range of three runs. They ran on a busy host with the program's own code barely optimized, which adds about 20 ms: on an idle one the link took 286 to 292 at the median.

| Transport | Loss | All of 16: median | p99 | Any 16 of 20: median | p99 |
|---|---|---|---|---|---|
| The link | None | 305 to 309 | 318 to 340 | 302 to 306 | 314 to 329 |
| | 0.1% | 685 to 694 | 776 to never | **302 to 311** | **323 to 334** |
| QUIC | None | 408 to 412 | 788 to 1,050 | 398 to 404 | 770 to 971 |
| | 0.1% | 656 to 756 | 1,495 to 4,442 | 563 to 574 | 807 to 1,134 |
| Wide QUIC | None | 311 to 319 | 340 to 347 | 310 to 318 | 336 to 343 |
| | 0.1% | 407 to 582 | 893 to 1,038 | 308 to 324 | 337 to 398 |

*Never* is a request that was lost. The link does not repeat a message of one datagram, and this program did not either.

**Loss matters more than the transport.** A block is about 900 datagrams, so at 0.1% six fetches in ten lose one, and a repair takes a further round trip. No transport meets the goal without spare data.
With a code in which any 16 of 20 shares give the block, the link was over 400 ms in one fetch of 300, for a quarter more bytes.

Our first runs had QUIC at 1 to 5 s even without loss. That was our mistake: its socket had the kernel's usual buffer of 208 kB, where the link asks for 4 MiB, and 20 answers at once overflowed it.

## The choice

**The link, with coded shares.** Wide QUIC is as quick, but only because its congestion control is in effect off for these 50 s. Each loss shrinks its window, so an old connection should end near the plain rows, which we did not run long enough to see.
It would also fill the uplink's queue without regard to votes, and need 1,022 connections, a second port and detours of its own. The link's pacer puts votes first, and the fault simulation covers it. That is worth 0.03 to 0.04 of a core.

## What changes in the plan

- Keepers hold shares of a code, and an asker wants more than it needs. Twenty of which 16 suffice cover loss, and absent keepers at 3% need about two more. Two keepers for each plain piece would double the bytes.
- The statement's root covers the plain pieces, so it cannot check a coded share. The node that takes a block must publish a second root over the shares, and an asker that decodes to the wrong bytes falls back to plain pieces.
- The spare shares raise 80 Mbit/s to 100 or more, and so the link to 0.14 to 0.19 of a core before hashing. The goal will be tight.
- These figures are of a loop that does nothing else. A node's loop is busy for 100 ms and more in a large height, which alone would spend the margin. So shares must be served and received on another thread, and the link is not built for that yet.

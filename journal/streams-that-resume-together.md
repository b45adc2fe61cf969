# Streams that resume together

Date: 2027-01-10 · Kind: decision · Crate: api · Status: stands

## The problem

A tester (a model that wrote none of the code) put 2,000 event streams behind one address, as the advised proxy does, and stopped the follower for 25 s. At only 45 verdicts a second the streams never caught up: their lag grew from 1,340 to 2,800 verdicts in a minute, with `/health` at 200.

A stream within 512 verdicts of the tip was served from the ticker, for free. One further back read and hashed each verdict from the archive by itself, and paid for that from its address's quarter of a core.

## The arithmetic

At the target's 250 verdicts a second, 2,000 streams need 500,000 events a second just to stay level, and the outage adds 12.5 million. To be done in a minute they need 710,000 a second. A quarter of a core then allows 350 ns an event. A read of the archive takes tens of microseconds, so no tuning of the reads could do it. The work had to be shared.

## Options

| Option | Result |
|---|---|
| A larger ticker | Not built. It begins empty at each start, and a restart is the usual outage. Filling it at the first stream would make every lone stream pay for the whole window |
| Let resumed streams go unpaid | Not built. A hundred streams a second from one address, each replaying all history, would take the whole HTTP thread |
| End a lagging stream with 429 | Not built. The client would come back with the same id and the same need |
| Shared *reels* of 256 verdicts, each read and written as JSON once | Chosen |

A reel is kept by last use, 128 at most, so a herd at any age of the history shares its reads, and one long replay beside it does not push its reels out. A step on a kept reel still waits for the address's turn and is charged, but needs no thread of the disk. The ticker's recent verdicts are a reel too, so live streams no longer serialize each verdict for themselves.

An event's id differs between streams, since it has the last notice that each has seen. So only the `data` is shared, and the id is written with `itoa`. Axum's `Sse` type is gone from this route, since it makes an allocation and a chunk for each event. A stream of one shard uses reels only near the tip. Further back the index finds its few verdicts for less.

## Figures

`load resume` in the follower's examples: a real follower, release builds, 32 quiet cores, 2,000 streams from one address, 6,250 verdicts behind, 250 new ones a second. Every stream's order is checked. Three runs of each, alternately.

| | Before | After |
|---|---|---|
| All shards | Never: 27,427 to 27,594 behind after 90 s | Level after 26.4, 28.1 and 28.4 s |
| Each of one shard in eight | Never: 22,045 to 23,563 behind after 90 s | Level after 2.6, 2.6 and 2.8 s |
| The follower's peak memory, all shards | 95 to 98 MiB | 79 to 82 MiB |

The reels, the shared JSON and the ids were measured only together.

## What is left

While it catches up the follower uses one whole core, of which the address is charged at most a quarter. The rest is presumably the writes to the sockets, about 0.9 million events a second, which are not charged. So one follower cannot serve much over 3,500 unfiltered streams at this rate, whether they lag or not.

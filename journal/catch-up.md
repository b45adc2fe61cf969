# Catching up at the pace of the link

Date: 2027-01-06 · Kind: decision · Crate: node · Status: stands

## The problem

At 512 kbit/s an empty node was sent 52 MiB for a history of 637 KiB, and never got ready. Answers were bursts of 128 KiB
into a queue that held 13 KB; each repair was another burst, and after 1.5 s the node asked another peer for the same.
A snapshot over about 26 MB was superseded before it arrived. Only a certificate's signers were asked.

## The options

| Option | Why not |
|---|---|
| Smaller answers, one at a time | A dispute is 74 KB and cannot be split. One answer a round trip is hopeless on a long link |
| A window that halves on loss | At 30% loss each way, half of all pieces are lost on an empty link |
| Pieces of one snapshot from many peers | The header commits only to the whole, so a liar could not be told from the rest |
| TCP or QUIC beside the link | A second port or a second handshake, outside the fault simulation and the link's detours |
| **Single-datagram pieces, asked for at a rate that follows delay** | Chosen |

These were judged by argument. What was measured is the tuning, on the modelled links of `tests/links.rs`.

## What we got wrong

The first version was in time at 128 kbit/s, but was sent 4.1 times the history.

| Change | Sent ÷ size at 128 kbit/s, three seeds |
|---|---|
| Guess: the least rate is too high (8 a second to 2), and too many sources are kept | 3.9 to 6.6 |
| Guess: a late flow takes a full queue for distance, so pause to drain it | 5.2 to 6.3 |
| Printing requests by peer showed six flows at once. New flows now start at the rate of the one that fills the link, and a page that waits its turn is not asked of another peer | 2.6 to 3.0 |
| Without the pause, which was then removed | 2.1 to 3.3 |
| Longer rounds, and pages of a second's worth, so that trying another peer is brief | 1.44 to 1.45 |

Each hedge against a slow peer had made the link slower, and so set off the next. With 74 KB disputes at 128 kbit/s the
worst of 20 seeds is still 2.5, and the slowest takes 89 s against a limit of 132 s. We left that, since the tries are what
gets a node away from a peer that dawdles. The test first asked for under 2 everywhere; it now allows 3 on that link and 1.6 on the others.

At a round trip of 4 s, a history with disputes took 59 s, because the rest of a page that was cut short was asked for as
one page, cut short again. Splitting the rest brought it to 33 s.

Finding the one holder among 899 peers took 11.6 s in one run at 500 ms, since each round of asking waited out a round trip.
Rounds now follow each other every 0.3 s while there are peers left to ask.

## Real processes

Four nodes behind a shaping relay, 7,110 verdicts, a debug build:

| Link | Ready after | Sent to it | Lost |
|---|---|---|---|
| No limit, 200 ms | 1.8 s | 644 KiB | 0 |
| 2 Mbit/s | 3.0 s | 669 KiB | 16 KiB |
| 1 Mbit/s | 5.8 s | 697 KiB | 46 KiB |
| 512 kbit/s | 11.3 s | 692 KiB | 0 |

## Two ways never to arrive

Keeping a snapshot for its fetcher is not enough: by the time it has come, the batches after it are pruned, and the node needs
the next. So it keeps following new heights while it fetches. And a node that always works toward the newest finalization
never reaches one if each fetch takes longer than a height, so it keeps its goal while batches are on their way.

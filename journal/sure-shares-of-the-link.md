# A third that acts together starved the link

Date: 2027-01-10 · Kind: bug · Crate: link · Status: stands

## How it showed

A tester (a model that wrote none of the code) showed two cases on real nodes, which a review of the design had foreseen.

- 187 seats of 562 each left 22 kB of a message unfinished at one node. That node could receive no part of 64 KiB, and a good block was rejected in a dispute.
- Four seats of 13 asked one node for batches with 33 kB/s. It sent no data for as long as they did.

## Causes

"The largest gives way" stops one flooder. 299 can each stay smaller than one honest message. And a strict priority gives the last class nothing once peers can ask for a full line.
So I tested each shared limit of the link alone against 299, in `tests/a_third.rs`. Six failed:

| Limit | What 299 did to it | Fix |
|---|---|---|
| Unfinished messages, 4 MiB | 13 fragments each pushed out the log's longest message | Each peer has its own room: one longest message, and two parts. Only the excess is shared |
| Priorities | Data got 0.3% of the line | Data is sure of a third of what votes leave, and history of an eighth |
| Turns within a priority | They went by parcel, so an honest peer's short messages got 0.004% of the bytes, where 0.33% is fair | A party sits out a round for each datagram that it gets |
| The queue of data | Requests for repairs kept it over 30 ms, so the link took almost no new data: 0.6% of the line | Repairs beyond one more copy of a message wait with history |
| Requests for repairs | One fragment each in 48 messages put 342 ms of our own requests ahead of our votes | Of over 64 in a tick, only each peer's first goes with the votes |
| Messages kept for repair | 12 MB of answers pushed out a proposal | The node's own messages have their own 8 MiB |

The bound on a queue's length also takes from the largest, and stays. A peer's share of it is what its turns send in the queue's time.

## Options

- **Drop the oldest unfinished message**, as the review proposed. Liars then need only 4 MiB while one part arrives, and a repair takes a round trip.
- **Reserve a message's whole room at its first fragment.** One datagram would then take half a megabyte of what is shared.
- **Drop a peer's stalest message** when it is over its room. On a lossy line each would go before its repair came. So the newest goes, unless one has had four vain requests.
- **A smaller budget for fetches.** Answers, repairs and relayed datagrams also go ahead of data, so only a share in the pacer covers all.
- **Shares from the first byte.** A short burst of entries or repairs would take half as long again beside data. So shares begin after 30 ms of the line. What is owed
  is kept across a pause, or liars could pause every 30 ms.
- **A wrong guess:** I first sized a peer's room by `MAX_FRAGMENTS`. That counts the short fragments of the longest detour, and gave each 2.2 MB. An existing test of the bound caught it.

## What the first version broke

The carrier's `a_thin_line_among_wide_ones_draws_each_part_about_once` went from 1.20 copies to 3.55. I had not run that crate's tests. Two changes each broke it alone:
turns by bytes that began anew with an empty queue (4.25), and a peer's later requests for repairs behind the votes even when they were few (4.85). Both now keep the old order
for short messages in the calm. I did not find out why a line of 512 kbit/s is so sensitive to that order, so other draws may show as many copies on either version.

With *all* repairs of data beside history, lines of 4 Mbit/s then took 33.6 s in place of 16.4. So only those beyond one more copy go there.

My first guess was that a repair of data overtook its own message. It was not the cause, but it can happen, so such a repair now waits.

## Cost

A faulty third of 1,023 can now hold 0.7 MB each, 240 MB in all, where it held 8 MiB. A long backlog of answers leaves at 54% of the line beside data and history.
The node's own messages are taken first, with no accounting. A fragment no longer costs a sum over all senders.

## On real nodes

Beside the four askers, the block with 1 MiB was accepted after 1.5 s. That was one run of the tester's script, on the debug build.

The script with 562 validators ran once. All three disputed blocks were accepted with 376 reports, and each objector was slashed. That proves little.
The host had no idle cores, so the faulty seats sent 0.1 to 2.6 MB/s where they had sent 5.5, and the verdicts took 39 to 60 s. The tester had seen 0.7.0 pass on busy cores too.

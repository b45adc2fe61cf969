# Repairing fragments without knowing the delay

Date: 2027-01-06 · Kind: decision · Crate: link · Status: stands

## The problem

A receiver asked for missing fragments every 90 ms, eight times, and then gave up. I expected waste on slow links. The
measurement was worse: with 1.2 s of delay and any loss, a large message never arrived, because the receiver had given
up before the first repair came. Each of the eight requests was answered in full, and the late fragments began the
message anew and drew eight more.

## Options

| Option | Verdict |
|---|---|
| Wait a measured round trip between requests | Not built. Most pairs have no recent measurement, and on a thin link the queue, which the message itself fills, is the delay |
| Erasure codes | Not built. Every calm proposal would pay for the worst loss |
| QUIC | Not built. 900 connections a node, and it would have to run through detours and the simulation |
| **Let the request say what has arrived** | Chosen. Datagrams are numbered anyway, against replays |

If a request has seen a datagram as new as the end of our last sending, what it lacks is lost and is sent again.
Otherwise it gets one fragment, which queues behind the rest and settles the question when it arrives. A wrong timer
then costs one fragment, so timers can be eager.

## Numbers

128 KiB sent once to three peers, ten seeds, in simulated time. Traffic is the worst seed's, over the least that the
loss allows. The old link is `90c135a`, stopped after 70 s.

| Delay, loss, uplink | Old: arrived of 30 | Old: traffic | New: arrived | New: traffic |
|---|---|---|---|---|
| 1.2 s, none | 30 | 1.03 | 30 | 1.05 |
| 20 ms, 30% | 25 | 1.05 | 30 | 1.08 |
| 1.2 s, 5% | 0 | 8.80 | 30 | 1.15 |
| 1.2 s, 30% | 0 | 6.08 | 30 | 1.13 |
| 3 s, 5% | 0 | 8.80 | 30 | 1.19 |
| 20 ms, 5%, 512 kbit/s | 0 | 11.34 | 30 | 1.14 |
| 1.2 s, 30%, 512 kbit/s | 0 | 11.23 | 30 | 1.12 |

A message that the layer above sends again is a new message, and costs its full size. Giving it the old id would fill
the old gaps, but the receiver could not tell a wanted repeat from a late copy.

With the chosen rule, 128 KiB reaches three peers at 30% loss in 2.8 s over links of 20 ms, or 17.7 s over links of 1.2 s, and in 27.1 s if the
uplink is also 512 kbit/s. Traffic is at most 1.15 times the least that the loss allows. Each is the worst of ten simulated seeds.

# Forty validators stall on thin lines

Date: 2027-01-07 · Kind: bug · Crate: ordering · Status: stands

The fault simulation found it: with 1 Mbit/s, a queue of 25 ms and a round trip of 160 ms, 40 honest validators stopped making heights. With 20 there were standstills of 10 to 20 s.
[The last entry](short-queues.md) guessed that a burst needed more than a round trip of the line. A trace of every message and every dropped datagram showed that this was one of three causes.

1. **The pacer sent at the backlog's rate, not the line's.** Seven copies of a 14 kB proposal in 160 ms are five times what the line carries. Repairs and resends then raised the backlog, and so the rate. Up to 80% of full datagrams were dropped.
2. **Nothing started the pacer for small messages.** A ticket or certificate for 39 peers is twice the queue. The same peers lost it each time, and a message of one datagram draws no repair.
3. **Batches outgrew their views.** After a standstill a batch was 30 kB, and after a failed term it is sent twice. That is 4 s of the leader's line, so the term failed and the next leader did the same. This showed only once the first two were mended.

## The fix

A node that sees losses sounds its line with one burst (`link/sounding.rs`). If the burst is cut off, it sends at a rate that follows the echoes (`link/gauge.rs`), and counts its own queue into the round trip, so that it
does not resend what has not left. As a leader it sends one copy of a batch that its line can carry.

The test is `forty_validators_on_thin_lines_with_short_queues_carry_a_steady_load`. Its plan ended in "no progress" before. `link/tests/thin.rs` checks that liars, chance losses and outages do not make a line look thin.

## What was tried

Runs of 40 validators that kept the minute, half of them with 3% loss and jitter. The last column is the longest standstill of 20 validators at 25 ms, with a round trip of 600 ms.

| Option | Minute kept | Standstill of 20 |
|---|---|---|
| As it was | 0 of 3 | 17 s |
| Each broadcast starts at another peer | 0 of 2 | 17 s |
| Always spread over a round trip | 0 of 2 | 11 s |
| A fixed 100 kB/s, once pacing has begun | 2 of 2 | 17 s |
| A fixed 100 kB/s, always | 2 of 2 | 3 s |
| A fixed 170 kB/s, always | 1 of 2 | 3 s |
| A rate from the routes' own checks, with no sounding | 2 of 6 | 16 to 17 s |
| Sounding and gauge | 3 of 6 | 6 to 10 s |
| That, with batches that fit and no second copy | 6 of 6 | 7 to 10 s |
| That, also sounding when four checks in a second are lost or late | 6 of 6 | 3 to 5 s |
| **That, but only when they are lost** | 6 of 6 | 5 to 11 s |

The fixed rates were only experiments, since they would cripple a large network. They showed that the rate must be within a third of the line's.

Judging by the routes' checks costs no traffic. But to be safe from liars it must hear of losses from over a third of all peers, and a relay sends to five at a time: many nodes took 20 to 60 s. A sounding asks 24 random peers at once.

Sounding after any one repair made a message on a lossy, wide line cost 1.62 times its size, since each receiver sounded too. It now takes repairs with two peers.

Late checks helped only because the test lengthens the round trip just as it thins the lines. They also made wide lines be sounded for nothing, and `with_long_delays` then had a wait of 65 s.
That was chance: on 24 seeds of its 31 validators the mean of the longest wait is 57 s with soundings and without, and about a quarter of the seeds miss the minute either way.

With the fix, 40 validators have standstills of 4 to 7 s. One run each at 2 and 5 Mbit/s, made before checks could start a sounding, kept the minute too.

## Cost

A node on a lossy network sends 50 kB every 2 minutes, and every 10 s while terms fail or a liar reports lost tails. The messages are unchanged: a sounding's datagram is a ping with padding, which older nodes answer.

## What is left

- At 0.5 Mbit/s the log of 40 goes on, but a block waited 177 s. I did not trace that. By arithmetic a batch is 6 kB there, and this load needs about that much in every height.
- Twenty validators at a round trip of 600 ms can still stand still for 11 s. A node that has seen no loss sounds its line only after two failed terms.
- Once a line is truly thin, liars who withhold echoes can hold its rate at the least, 0.5 Mbit/s.
- All who have entries send them to a new leader at once, which overflows its inward queue. That drops echoes too, so leaders take their lines for thinner than they are.
- All of this was measured in the simulation, and none of it on real processes.

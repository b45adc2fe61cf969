# A node asks for parts at its line's pace, and waits for one that is arriving

Date: 2027-01-10 · Kind: bug · Crate: carrier · Status: stands

**Found by** seed 101 of the fault simulation with `--data`, where a client behind 512 kbit/s got no block in a minute (K83). [The first guess](carrying-the-data.md#what-is-left) was that probes filled the queue, which is one of three causes.

## The cause

We gave one of seven carriers a thin line in `cargo test --test carrying`, and counted the parts that the others sent. It drew **68 copies** of each.

1. A wide sender's part overflows a short queue, and the link repairs it a few datagrams at a time. That takes seconds, and the carrier saw only whole parts. So it gave up and asked another, while the link went on repairing the first.
2. Requests were paced by the clock alone. Nothing bounded how many were unanswered.
3. After 2 s without a whole part, a search took its data for withheld, and asked up to eleven peers for the same part at each probe.

Now the link says whose parts are arriving, and such a request waits for up to 24 parts' time. A node awaits at most half a second of its line, or three parts. Time that its own line explains does not count toward a stall.

## The figures

All are in virtual time, with queues of 20 ms each way, and are single runs. *Copies* are parts sent over parts needed.

| One thin line among wide ones | Before | After |
|---|---|---|
| 512 kbit/s, 20 blocks of 20 kB | 52 s, 63 copies | 22 s, 1.2 |
| 512 kbit/s, 4 of 270 kB | 173 s, 68 | 77 s, 1.1 |
| 2 Mbit/s, 10 of 270 kB | 75 s, 23 | 61 s, 1.1 |

| 24 equal lines, blocks of 500 kB with 8 runs | Before | After |
|---|---|---|
| 2 Mbit/s, 30 blocks in 60 s | Done after 167 s, 2.07 copies | 99 s, 1.23. With the last two rows of the next table, 125 s and 1.32 |
| 12 Mbit/s, 60 in 30 s | A median of 3.0 s, 1.48 | 2.4 s, 1.31 to 1.36 |
| 100 Mbit/s, 120 in 1.8 s | **6.1 s**, 1.13 | **7.5 s**, 1.04 |

So a burst on the envelope's lines ends later than it did, and we do not know why. The test of 1 MB among 150 is unchanged, with a median of 206 ms and a p99 of 294.

| Each change | Result |
|---|---|
| The bound and the wait for arriving parts, which were not measured apart | 2 Mbit/s: 167 to 107 s. 12 Mbit/s: 1.48 to 1.41 copies |
| A bound of 1.2 s in place of 0.5 | At 12 Mbit/s, 1.10 to 1.16 copies in place of 1.07 to 1.08. No gain at 100 |
| Telling others who were asked that a part has come | 1.41, 1.39 and 1.41 copies became 1.32, 1.36 and 1.31 on three seeds |
| Patience that counts all awaited parts | 2 Mbit/s: 147 to 102 s. But 8 MiB beside a lying third took 6.1 s in place of 2.8, so it counts three at most |
| Waiting at a keeper for as long as a spread takes | 1.32 to 1.20 copies, but 8.0 to 9.1 s beside liars. Counted from the search's start it gained nothing. It is out |
| Waiting 2 s more for any part that has begun | A sender forgets a message after 8 MiB, so on wide lines this waited for nothing. It is out |
| Only parts whose repairs have lately brought something count as arriving | 26 copies at 512 kbit/s, where repairs are lost too. It is out |
| A holder that a serving keeper names goes before the log's | 1 MB beside liars on four seeds: 1.2 to 1.5 s in place of 1.5 to 2.7. It did not mend 8 MiB |
| A peer that has left a request unanswered is not excused by others' slow answers | 8 MiB beside liars: 3.1 to 5.2 s on six seeds. The old code had 3.3 to 7.8 on four |

The last two came from a test that failed at 5.6 s where 5 are allowed. We first took that for chance, since the old code fails it on two other seeds of four. A trace showed the cause: after a crowded second, each silent liar was awaited for three times the median delay.

## What is left

- **A link that has measured its uplink too high keeps that rate for a minute.** In the fault simulation's surge, lines that turned thin during the first sounding left nine nodes of 16 at 34 to 46 Mbit/s on 3. The bound is then twelve times too wide.
  [Narrowing the probes](asking-at-the-lines-pace.patch) while parts arrive did not help there. Sounding again soon after a large change should, but it touches every network and was not tried.
- Two senders that meet at one thin downlink lose half of their datagrams. Repairs cost about half as much again as the parts, and twenty times as much at 512 kbit/s.

## CPU for each byte

We profiled `lab/carrying/cost.toml` at `2a8ee064` for a plain gain, and found none. Of the samples, lanes have 39%, the loops 41% and the carriers 14%.
The link's BLAKE3 tags are 13 points, which is a third of a loop. After them no item has over 2: SHA-256 of the parts, page faults, `malloc` and copies. Only another tag would gain much, and that changes every datagram.

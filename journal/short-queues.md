# Thin lines with short queues

Date: 2027-01-06 · Kind: bug · Crate: link · Status: stands

On ten machines with 1 Mbit/s each, a round trip of 500 ms and 3% loss, 20 honest validators made no height for 110 s, while they sent only 4 to 8 kB/s.
The fault simulation had thin lines, but with a queue of 200 ms and next to no load. With a queue of 50 ms, which holds five datagrams, it stood still too.

A leader sends its proposal to each relay in turn, all at once. The queue drops all but the start of the first copy. The other relays never learn that a message
began, so they cannot ask for the rest, and each resend loses the same tail. Meanwhile entries pile up, so the next proposal is larger.

The figures are heights by the run's end, on four seeds of `thin_lines_with_short_queues_carry_a_steady_load`. About 30 are made before the lines thin. With a
queue of 5 s there are 82.

| Option | Heights | Longest standstill | Minute kept |
|---|---|---|---|
| As it was | 30 to 33 | For good | 0 of 4 |
| Every recipient's first fragment goes first, and repairs fetch the rest | 38 to 50 | | 1 of 4 |
| That, without resends, second copies or threefold prods | 30 to 44 | | 0 |
| First fragments first, and pacing (13a25d4) | 63 to 65 | 7 s | 4 of 4 |
| **Pacing alone** | 54 to 58 | 15 s | 4 of 4 |

I had guessed that resends crowded the repairs out. Removing them did not help: a certificate's broadcast fills the queue just before the proposal, so even first fragments were lost.

Pacing alone is slower here than both together. It was kept because it leaves a healthy network's datagrams exactly as they were, while the other splits every
burst in two system calls at 900 validators, which was not measured.

Pacing begins when a peer asks for the last three fragments of a message, and ends a minute after the last such request. It needs no estimate of the line: a burst takes one round
trip, at most 1 s. So it does nothing on a local network, and a liar that fakes the request costs a round trip for each hop. On real processes over loopback the same
lines gave 27 heights in a minute, against 2 or 3.

A smaller batch after a failed term was not tried, since censors can make terms fail. A queue of 25 ms still stalls the log: too few messages begin to arrive for pacing to start.

# Each hunted leader cost a second

Date: 2027-01-07 · Kind: bug · Crate: ordering · Status: stands

**Found by** a reviewer, as a restored check: with a third of 46 validators killed as they come to lead, the log must stand still for under a second each. It took 15.06 s for 15, and other changes flipped it either way, at 61 validators too.

**Cause.** Half of the terms took 0.5 s and the rest 1.3 s. The next leader collects the votes that end a term, so it is named, and killed, before its certificate has left. One validator in `n` then volunteers in each round of 200 ms,
and waited another 200 ms before it asked for votes that no one had sent it.

| Standstill among 46, by seed | Seconds |
|---|---|
| Before | 15.1, 14.9, 12.2, 14.1 |
| Take back the 100 ms that the first two dead leaders add to each timeout | 15.4, 11.7, 11.6, 14.3 |
| Five volunteers a round | 15.6, 15.2, 13.5, 11.9, 13.9, 14.8 |
| **And they ask at once** | 12.9, 12.2, 12.8, 12.9, 13.0, 12.7 |

Among 61 it is 17 s for 20 leaders. I did not measure asking at once with one volunteer.

**Tests.** `with_a_third_of_fewer_hunted_down_as_leaders` and `with_a_third_hunted_down_as_leaders` in the fault simulation.

**Cost.** Once two leaders in a row have died, a term's end can take five times the messages.

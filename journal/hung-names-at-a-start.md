# Hung host names held up a start

Date: 2027-01-09 · Kind: bug · Crate: link · Status: stands

**Found by** a reviewer's arithmetic (lead 50), and then shown on real processes.

**How it showed.** Among 300 validators every third is down, and its name goes to three silent name servers, so a look-up takes 30 s.
The other 200 start together. Their first height was final after 90 s, and after 45 s when all names resolved. The hold is 30 s of each.

**Cause.** [At most 40 look-ups ran](sockets-and-names.md), and a start does not know which names hang. All nodes asked in one order,
so no one could reach the last third until two rounds of hung look-ups had ended. Among 900 that is seven rounds.

| Option | Result |
|---|---|
| Each node asks in an order of its own | Not built. Among 900 it would know 80 living peers, and a bare quorum would depend on detours |
| A resolver library that can call a query off | Not built. It reads names differently from the system |
| **Ask for 4,096 open files, and let up to 400 look-ups use the added ones** | Chosen. Among 132 whose first 44 names hang, 40 s in place of 66 s, in one run each |

The case among 300 still took 82 s, twice, and its control 40 s. There the 200 nodes had 20,000 hung look-ups on one loopback, with up to three sockets each,
and the host's load passed 800. We blame that, but did not prove it.

A lower hard limit leaves fewer places, down to the old 40. Names that are known to be slow still get only 16.

**Test.** `a_start_soon_finds_a_quorum_whichever_third_of_the_names_hangs` fails with 40 places.

**Cost.** While names hang at a start, a node has up to 400 threads for them. Its executor inherits the higher limit, which the service file already gave it.
Over 400 hung names, which is a third of 1,200 validators, still cost a round.

## Three other leads

| Lead | What we did | Result |
|---|---|---|
| 49: log time runs slow on long paths among many | Ran the clock's rule with 2, 16, 100 and 900 leaders in turn, 0.1 to 1.2 s apart | No bug. It keeps 97.9 to 99.2% of the pace, and its test now has 900 leaders |
| 51: forged votes cost each leader a second | Read `tally.rs` again | It stands as [measured](leaders.md). No run has shown a late verdict from it, and none has had 299 forgers |
| 48: both copies take one stale relay | Read `hedge.rs` again | Each second copy draws its way anew, unless a way back is known. Not run |

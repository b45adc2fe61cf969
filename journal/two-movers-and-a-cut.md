# A witness that knew only first addresses was cut off from the one that stayed

Date: 2027-01-08 · Kind: bug · Crate: link · Status: stands

**Found by** a tester (a model that wrote none of the code), in 3 of 3 runs. **It is open.**

**How it showed.** Of four, two had moved. They and a third went back to snapshots. The fourth had its record and no folder, was 1.2 s away, and could not reach the third. The three answered 404 for a final verdict, and once signed a rival.

**Cause.** Nodes [listen for 20 s](witness-without-addresses.md) only once two-thirds have moved. With fewer, the witness must reach one that stayed, and a lock takes no detour.

**The attempt.** Listen for 20 s as soon as any seat has moved. The test below then gives the right outcome.
But it adds 17 s to every restart of two-thirds beside a silent validator, in any network that has had a move. Fault seed 10000126 then missed its minute, at 62.2 s; no other of about 570 did.
A replaced verdict ranks above a late one, so this is the change to make, together with whatever wins those seconds back. It is not in the code, since that seed may not fail.

**Not tried.** Let locks take detours, or have movers push their handovers before the 3 s begin.

**Test.** `known_issue_so_do_two_movers_if_it_is_cut_off_from_the_third`.

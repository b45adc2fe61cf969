# The 20 s of listening push a restart on slow links past the minute

Date: 2027-01-08 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on `aed5faa`. It is open.

**How it showed.** Exactly a quorum of 7 to 16 had a power cut, on links of 1.2 s. Another validator had missed an era's end, and heard no one. Verdicts took 51 to 62 s, and over 60 s in 3 of 27 restarts.
With that validator down they took 32 to 43 s. In the simulator eight seeds take 62 to 72 s, against 47 to 54 s.

**Cause.** Its datagrams do not open, which is a sign that it may know better, so all listen for 20 s. It is behind, but an unopened datagram does not say so.

| Option | Why not |
|---|---|
| Listen for less | A mover needs that time to get its handovers through, and a replaced verdict is worse than a late one |
| Drop the sign when a call in its name claims an earlier era | Anyone can send that. And a witness that has lost its handovers claims an earlier era too |
| Make the rest of the restart quicker | It is the way, and needs about 12 s. There was no time to try it |

None was built.

**Test.** `known_issue_a_restart_on_slow_links_beside_a_deaf_laggard`.

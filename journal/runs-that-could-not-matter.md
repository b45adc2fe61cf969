# The slowest lane ran blocks that were lost already

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** the `fault-seeds` check. Seeds 214 and 10000023 were late, at 63 and 65 s, and 214 [had passed before](idle-after-an-outage.md#what-stays-late).

**How it showed.** Of four validators one gave no answers, so every block of a backlog needed the slowest lane. In 214 its first runs alone took 52 s.

**Cause.** We had taken those runs for a floor. But a quarter of the blocks were bad, and the other two lanes had refused them long before. The slowest spent 1 to 4 s on each.
Its reading could not matter: with no voice near it, a lane passes after 20 s whatever it has found.

**Fix.** It refuses without a run if the rest of a quorum has refused, no one has reported or hinted, and all others are absent or have reported on nothing for 10 s. If the block is backed after all, it runs it as a checker.

| Who counts as missing | 214 | 10000023 | 614 |
|---|---|---|---|
| No one | 63 s | 65 s | 59 s |
| The absent | 63 s | 52 s | 59 s |
| And the long overdue | 58 s | 51 s | 57 s |
| **And those who report on nothing** | 49 s | 53 s | 57 s |

The liar in 214 says hello, so it is never absent. A lane that is only behind still reports on older blocks, and its voice could break [a tie](even-splits.md), so that one is awaited.

**Tests.** The seeds, `the_last_of_a_bare_quorum_does_not_run…`, and the planner's `the_last_of_a_bare_quorum_is_spared…`.

**Cost.** Two slower processors that refuse a good block no longer wait 20 s for a fourth validator that has been silent for 10 s.

**What is left.** Seed 10000119 has [another cause](idle-after-an-outage.md#what-stays-late): heights of 4 s, and a dispute that waits for reports which could save its block. It took 57 to 62 s on the builds above, and passes on this one by its draw alone.

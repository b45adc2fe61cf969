# Censors who win six terms in a row: an attempt that was not kept

Date: 2027-01-09 · Kind: decision · Crate: ordering · Status: undone

The censors' seed 0 takes 96 s. It was thought to share the cause of [the refused proposal](a-refused-proposal.md), and does not: two liars of seven
hold the best ticket of six terms in a row, and on round trips of 2 s a term takes 12 s. That follows from the keys alone.

| Option | |
|---|---|
| Cut a censor's term short | A block needs about 30 s of honest terms, which leaves 5 s for each of the six. A view takes 3 s, and noticing a censor takes two. Not built |
| A voter ranks last a leader that has left out its entries | Loss looks the same, and voters who rank differently split honest terms. Not built |
| A recent leader ranks last | A node that has just restarted does not know who that was. Not built |
| Among up to 12, pairs of seats take turns at having their tickets preferred | Built: [the patch](leaders-in-turns.patch) |

The turns need no memory, keep each seat's share, and let liars lead at most `f` terms in a row. Seed 0 then took 35 s, and seeds 0 to 15 took 25 to 38 s.

But four of the 179 other fault tests failed. After a restart of all on slow links, the log stood still for
40.1 s on average, where the test allows 39.5. With two slow clocks there were 542 heights where there had been 895. My guess is that a
leader now never follows itself, which one in three did, and each change costs a hop. The other two no longer met the events that they look for.

A power cut is an ordinary fault, and has almost none of its minute to spare. This run of luck needs liars, heights of 3 s and one term in 2,000, and
the turns do nothing for a large network. So the lottery stays.

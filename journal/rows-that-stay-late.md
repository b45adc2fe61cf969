# Five causes of late verdicts that stay open

Date: 2027-01-09 · Kind: measurement · Crate: faultsim · Status: stands

Each was traced in the fault simulation. Its test fails outright, and not as expected, if a block waits 180 s or the log stands still for 60 s.

| Test | Wait | Where the time goes | Outcome |
|---|---|---|---|
| `a_heavy_backlog…` | 73.2 s | The slowest needed lane has 50.2 s of work. Restarted nodes need 14.7 s of syncs to catch up, and the last answer two heights of 4.2 s | The sum is 73.3 s. With every sync of the index made free it was 71.3 s |
| `a_backlog_keeps_its_minute_if…` | 65.8 s | The hold takes 30 s, and the slowest needed lane has 42.2 s of work, most of it on blocks that cannot be logged in that hold | Only logging in the hold helps. That was [built and dropped](an-era-that-ends-in-a-hold.md) |
| `a_slandered_block_keeps_its_minute_if…` | 64.6 s | 33 s of hold, which P2 needs, and 24 s for a validator whose report could save the block, which P7 needs | The same |
| `ten_dead_leaders…` | 70.3 s | Each costs 4.1 s: 0.3 s and two round trips of silence, and one round trip to end the term. The blocks then need 31 s | Tried, below |
| `a_silent_third_and_a_newcomer…` | 67.0 and 69.9 s, on 2 of 8 seeds | A newcomer that every block needs starts on an empty folder just after its handover, and takes 31 s to catch up on syncs of 1.8 s | Measured, below |

## Dead leaders

I let a hunt wait one round trip for a sign of life in place of two. The wait fell to 60.3 s, which is still late. One round trip is the least in which a living leader can be heard,
and too little for one that is reached through others. It was not kept.

## The newcomer

Eight of its syncs are the index's: six as it is made, and two at the snapshot. With those made free in the simulated drive, all eight seeds are in time, at up to 56.6 s.
So there is a fix left to try: keep a new index in memory until the node has caught up. It was not built, since it changes what a crash leaves in a new folder, and heights of 4 s beside a faulty third are outside the envelope.

**Seed 41000293** (66.2 s) has the same cause. A growth from four to six seats left three running validators, and the fourth needed 13 syncs of 1.6 s before its first vote.
Every verdict was final after 36 s. But one node had the era's last batch only by the certificate of a repeated view, which no proof can carry, and so served its verdict only with the next era's first height.
No quorum could vote for about 18 s of that wait, which the check does not take off. Taking a peer's certificate of the first view would mend this seed, and was not built.

**Seed 41000712** took 67.7 s before these changes, and passes after them. It was not traced, so a change of timing may be all that moved it.

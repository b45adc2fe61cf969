# Four late fault seeds: delays that add up

Date: 2027-01-08 · Kind: bug · Crate: faultsim · Status: stands

**Found by** the check `fault-seeds`, in 3,000 disasters and 2,000 runs that resize. We traced them on `89e8937d`.
**They are open.**

| Seed | Wait | Where the time went |
|---|---|---|
| 20201048 | 60.8 s | The power went as an era ended, so nothing was logged for 33.4 s. The next era's first term failed, since a newcomer that the quorum needed sat it out: 3.2 s. The dispute then waited 22.5 s for a dead validator's report |
| 40002120 | 60.1 s | The same 33 s, two handovers, and a dispute that waited for a dead validator until its block was 24 s old |
| 40003239 | 66.3 s | Heights took 3.9 s. A liar's silence put off the dispute for 21 s. It looked alive, so the dispute waited for it until two heights were left. A handover then took 8.2 s more than a height |
| 40002599 | 60.1 s | Syncs took 1.5 s. A restart took 15 s to its first final height, of which five syncs at the start were 7.3 s. The slowest lane then had 28.6 s of work |

Seed 295 passes in 57 to 59 s, and waits as the third does.

The first three share a cause. The ledger spends a fixed part of a block's minute on a report that could save the block,
counted in log time from its logging. An era's end takes time that it has not allowed for.

| Option | Verdict |
|---|---|
| End the ledger's wait sooner, or count it from the submission | Protocol 5 is final. It would also reject good blocks that a late lane saves |
| Let an era end in a hold | [Built before](an-era-that-ends-in-a-hold.md), and dropped, since it weakens the check for rollbacks |
| Count that hold as log time | No report can be logged in it, so open disputes would run out |
| Let leaders put off a change while a block is old | A lying leader could then put off every change |
| Sync both copies of a handover at once | By the trace it gains one sync, 1.7 s of the 6.3 s that 40003239 needs. Not built |
| Do not write the handovers again at a start | It would gain 2.9 s in 40002599, but after a failed sync they may be only in the page cache. Not built |

All four pass on later code, in 26 to 59 s, though nothing was aimed at them: any change of timing moves a seed. So
`tests/deadlines/sums.rs` scripts the three causes as known issues. Its plans took 64.7, 62.7 and 69.2 s.

**Wrong guess.** We took the handover to be needed for the third. The scripted plan misses the minute without one, if
the liar's silence delays the dispute for long enough. Heights of over 2 s beside a lying third are outside the envelope.

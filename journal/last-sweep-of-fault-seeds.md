# The last sweep of new fault seeds

Date: 2027-01-08 · Kind: measurement · Crate: faultsim · Status: stands

We ran about 1,600 seeds from 30000000 on `34d7174`. None forked, lost a verdict or gave a wrong one.

| Seeds | Outcome |
|---|---|
| 30000119, 30000567, 30000663, 30000679, 30001277, 30001367, 30001415 | Late, at 60 to 83 s. All but one end on a slow log, and that one on a bare quorum in hardship. They were not traced |
| 30000336 | [A mistake of the simulation](hunt-of-a-seeker.md), now mended |
| 30001362 | A false alarm that remains. A power cut came as a node installed a snapshot, before its counter showed that. So the simulation did not excuse the verdicts that the node had yet to fetch. With those excused the seed passes, and the node serves them all |

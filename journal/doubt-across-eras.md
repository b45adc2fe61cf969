# A node that rejoined as an era ended was believed in the next

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** argument: [lost-records.md](lost-records.md) left a forgotten vote in a new era open, and guessed that the stricter lock covered it. It did not.

**How it showed.** A test aimed at it. Seat 3 changes hands while node 2 lags, and the old operator dies just after its last vote. Nodes 0 and 1 and the newcomer make verdicts in the new era.
Then 0 and the newcomer are wiped, and 1 is down. Node 0 rejoins in the old era on the word of node 2 and the old operator, who are both intact. They end that era again, and node 0 enters the new one as intact, with no lock.
With node 2 that is `f + 1`, so the newcomer joins too, and they begin the era again.

**Cause.** `f + 1` intact nodes meet every quorum of their own era. A quorum of the next may have other operators.

**Fix.** A node that joins from doubt stays in doubt on disk until a newer batch is notarized. No batch follows an era's last, so that shows that the era had not ended. If it enters another era first, it asks again there.

**Test.** `a_node_that_rejoins_as_an_era_ends_is_in_doubt_about_the_next`.

**Cost.** None: the sync that joining made now comes a height later.

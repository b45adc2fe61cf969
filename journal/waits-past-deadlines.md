# A lane's waits outlasted the ledger's deadlines

Date: 2027-01-07 · Kind: bug · Crate: testnet · Status: stands

**Found by** a tester (a model that wrote none of the code), on real nodes.

**How it showed.** Liars who backed an invalid block kept their stake in 3 of 24 new networks of seven. With a `back_limit` of 5.5 s, an invalid block's verdict took up to 69 s.

**Cause.** A machine that had yet to get a block right waited 8 × `back_limit` before it signed `invalid`, and said nothing. The ledger takes the unheard for dead after 3 × `depth`, which is 7.5 s.

**Fix.** It hints, and signs as soon as it has company, which a witness has at once. No wait scales with `back_limit`, and in a dispute all shrink with a short `window`.

| Deadline | The lane's waits before it |
|---|---|
| B4: 12 s after a quorum has answered | 4 s and a second run, in a small network |
| D2: `window`, or an age of 55 s | At most 20 s, or four-sevenths of `window` |
| D3: dead after 3 × `depth`, if unheard | None with company. A lane that lacks it can still be taken for dead, and so can any lane where that is under a height |
| B7: 5 minutes | 20 s |

The same rule mends an executor that is wrong on one block, twice alike: no one seconds it, so it never objects. That was known by argument only. A liar who seconds it can still get it slashed, if the block stays open for 2 s more and no majority has approved.

**What failed.** Asking for more near voices than far ones made covered blocks late on slow logs (80 s), since the lying backers are the first voices. Passing at once on every unbacked block let 35% of lying backers go free among 60, against 3%:
the passes spoilt their margin before they became backers. So a lane passes only while no one vouches.

**Tests.** `where_no_block_has_been_right_yet_an_objection_waits_only_for_company` and `an_executor_that_is_wrong_on_one_block_twice_alike_does_not_object_alone`. The tester's scripts gave 0 of 24 networks, and a right verdict.

**Cost.** An invalid block's verdict comes about 1 s later (a median of 3.3 to 3.8 s against 2.6 s, among 60 simulated validators), and more witnesses run it twice.

# A long `overrun` let lying backers go free

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes of `9accc8ae`.

**How it showed.** With `overrun=18s`, an endless block that a liar had backed was `refused` without a dispute. The liar went on, and other shards' blocks waited up to 110 s. Default rules did the same on machines 8.5 times slower than the reference.

**Cause.** A block is bad once lanes pass on it at 1.4 × `back_limit`, but they can object only at `overrun`. The ledger waited a fixed 12 s between the two.

**Fix.** While lanes that passed are running on, the wait follows from `overrun` and the median validator's ratio, up to the block's age of 50 s. It falls back to 12 s once the backers are benched, so a caught liar's other blocks do not each cost the lanes a whole run.
The 28 s after which a validator counts as gone had the same flaw, since one run can now be longer. It too follows from `overrun`.

**Test.** `a_bad_block_waits_for_as_long_as_its_rules_and_machines_take_to_object`, which failed before the fix, and `it_keeps_its_minute_if_no_objection_comes`.

**Cost.** Nothing under default rules on machines like the reference. Under long rules, a bad block that gets no objection is refused after up to 50 s.

## What drawn rules showed

The old test of drawn rules stopped at an `overrun` of 12 s, and did not count a refusal as an escape. A new one draws 300 sets up to the limits, among up to 900 validators. With the fix above, which had mended the tester's case, backers still went free in 11.

| Draws | Cause | Mend |
|---|---|---|
| 8 | The planner forecast a dispute's short run for the lanes that it had asked to object. It gave each up as lost, and asked the next | It allows for the run to `overrun` |
| 1 | A dispute that opened after 12 s took every unheard validator for gone, though one was still on its first run | That age follows from `overrun` |
| 2 | With a `depth` of 12 s and a whole third lying, the slash needed the slowest lane, which had not reported after 31 and 36 s | None. The test allows a miss once a dispute has waited 2.25 × `depth` + 4 s |

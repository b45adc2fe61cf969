# A long `overrun` let lying backers go free

**Found by** a tester (a model that wrote none of the code), on real processes of `9accc8ae`.

**How it showed.** With `overrun=18s`, an endless block that a liar had backed was `refused` without a dispute. The liar went on, and other shards' blocks waited up to 110 s. Default rules did the same on machines 8.5 times slower than the reference.

**Cause.** A block is bad once lanes pass on it at 1.4 × `back_limit`, but they can object only at `overrun`. The ledger waited a fixed 12 s between the two.

**Fix.** While lanes that passed are running on, the wait follows from `overrun` and the median validator's ratio, up to the block's age of 50 s. It falls back to 12 s once the backers are benched, so a caught liar's other blocks do not each cost the lanes a whole run.
The 28 s after which a validator counts as gone had the same flaw, since one run can now be longer. It too follows from `overrun`.

**Test.** `a_bad_block_waits_for_as_long_as_its_rules_and_machines_take_to_object`, which failed before the fix, and `it_keeps_its_minute_if_no_objection_comes`.

**Cost.** Nothing under default rules on machines like the reference. Under long rules, a bad block that gets no objection is refused after up to 50 s.

# A change of stake by hand swallowed a roster's payment

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes of `9accc8ae`.

**How it showed.** A roster listed a deposit of 500,000 as number 0. A motion by hand for 7 passed first. The deposit was never made, and every node said `matched`.

**Cause.** A roster takes each number below the operator's count as paid, and every change of stake raised that count.

**Fix.** A roster's motions carry the mark `payroll`, and only those raise the count. The upgrade keeps the count, with all that had passed, and counts a roster's open motion although it has no mark.
Comparing amounts and refusing the file would have been loud, but would still not have paid.

**Test.** `only_a_rosters_payments_are_counted_for_each_operator_as_they_pass`, and a stored network of 0.5.0 that was killed with one payment made, one open and one to come.

**Cost.** A payment that was made by hand must not be listed as well, or it is made again.

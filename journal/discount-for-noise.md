# The discount for noise could bring an overlong block down to `overrun`

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** a tester (a model that wrote none of the code), as a lead, by reading `35b2179`. It was not shown on real nodes.

**Cause.** Where units are uneven, time that the fuel does not explain counts as noise, up to a quarter of the run. A producer can put work into underpriced steps.
A block of 4 s, which must never be accepted, then read exactly 3 s, which is `overrun` and may be approved.

**Fix.** A fifth at most, so that it reads 3.2 s. That is a margin of 7%, which the median of a dispute's many machines keeps.

**Test.** `underpriced_units_cannot_bring_an_overlong_block_down_to_overrun`, in `crates/execution/tests`. It tightens a test that allowed the quarter, and failed before the fix.

**Cost.** A run of which a quarter or more is true noise reads 7% longer than before.

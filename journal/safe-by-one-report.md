# Witnesses who could not be slashed waited for one more report

Date: 2027-01-07 · Kind: bug · Crate: ledger · Status: stands

**Found by** `drawn_rules.rs`, on seed 57: four validators, a `slash_factor` of 6 and a window of 18 s. A bad block's dispute ended in `no-quorum` with everyone up.

**Cause.** The checker stopped at `overrun` and objected. The two witnesses finished the block, at 6.2 and 9.0 s. Since [a voice with no upper end is no company](refusals-are-no-company.md), neither had any, and their second runs outlasted the window.
Yet neither could be slashed. That takes `q` reports besides a validator's own, so `f` on its side rule it out, and the objection was one. The lanes' safe bounds asked for `f + 1`, as if their own report could count against them.
The error was always there, and matters only where `f` is small.

**Fix.** In a dispute the bounds are exact. Outside one they still take `f + 1` reports: `f` could all be liars', and there one approval beside them can accept a block.

**Test.** `every_promise_holds_and_every_dispute_has_its_quorum`, again with no seed excepted.

**Cost.** None measured. No format changes.

# A standing deposit was called undone

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), who tried [the fix for older motions](a-withdrawn-motion-in-force.md#older-motions).

**How it showed.** Under 0.5.0 a deposit of 500,000 and a new `window` took force. A later motion withdrew 1 and set `floor`. After the upgrade `pending ID` and `approve ID` called both undone, and exited 1. An operator might then pay twice.

**Cause.** The commands asked whether any later change touched the same thing. That suits `propose`, which asks whether there is anything to do.

**Fix.** A motion from before the record of those that passed is undone only if nothing of it is left: later payments have cancelled its whole amount, and each rule that it set has another value.

**Tests.** `a_payment_has_an_effect_until_all_of_it_is_reversed` and `a_rule_has_an_effect_until_that_same_rule_is_changed`.

**Cost.** An old motion that was withdrawn is called in force while a part of an identical one stands. The old ledger does not say which of the two passed.

**Rerun.** What first showed it passed once on real processes after the fix.

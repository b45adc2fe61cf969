# Objectors waited for ever beside a benched validator

Date: 2027-01-08 · Kind: bug · Crate: faultsim · Status: stands

**Found by** the check `fault-seeds`: 6 of its 800 seeds (88, 252, 380, 456, 473, 511), and later 9. [Giving objections company](objections-need-company.md) brought it in, and no release had it.
That change was tried on 200 seeds, of which none showed it. The full set ran too late, and the work could not land.

**How it showed.** In a small network a liar backed an overlong block, which then got no verdict.

**Cause.** The log takes a benched validator's objection for a bare refusal (D1). A refusal is no company for a run that reached `overrun`, and such voices were also left out of the count of those who had spoken.
So the other objectors had no company, and never saw a quorum speak, which they wait for before they pass.

**Fix.** Among few every answer counts as spoken. A benched objector hints before it signs, since a hint stays its voice.

| Longest wait on seeds 380, 252 and 88 | |
|---|---|
| Before | No verdict |
| Refusals count as spoken | 80, 71 and 62 s: all wait 20 s, and pass |
| The hint too | Under 44 s |

On 1,000 new seeds the old code had four blocks without a verdict (20000449, 20000515, 20000590, 20000784). All four pass now.

**The same mistake again.** D1 also takes for a refusal the objection of one who has another dispute open, and I had covered only the bench.
The test `no_one_waits_out_the_term_in_which_all_restarted` showed that, with a wait of 79 s. Now the ledger's own `may_open` decides.
Two objections of one validator that are on their way at once still get no hint. The block is then rejected late or as `unavailable`, but only beside more than `f` faults: otherwise the rest are company for each other.

**Tests.** `an_objector_with_another_dispute_open_is_told…`, `an_objector_among_few_does_not_wait_for_those_who_have_refused`, `a_benched_objector_among_few_hints_before_it_signs`, and those seeds.

**Cost.** Such an objector among few signs a height later.

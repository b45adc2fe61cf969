# Lying hints had a good block refused

Date: 2027-01-08 · Kind: bug · Crate: execution · Status: replaced

**Found by** a sweep of the `cartel` example on 900 simulated validators: seed 9500185 with `--hints skewed --percent 30`. It has not been shown on real processes.

**How it showed.** Two good blocks were `refused`, of 336,000 in 420 runs.

**Cause.** Liars held 53 of the front's 96 positions and hinted 193 ms for a block of 700 ms. Most honest lanes then had under four-ninths of the voices near. After 20 s L6 had them pass, which
opposes the backing, and B3 rejected the block. That pass is meant for a lone outlier, but a sample cannot show that a camp of two-fifths is one.
A first guess was that each refusal replaced its author's hint and so shrank the camp. It does not: the hint stays.

**Fix**, in `crates/execution/src/company.rs`. Networks of up to 96 validators are untouched.

- A lane that would vouch passes only if four-fifths of the voices are far, or over `f` validators have refused.
- That alone would leave the block to B7. An honest camp of over half signs within 20 s, so after 30 s a lane takes one that has only hinted for a bluff. It signs if its own camp has 36 voices.

**Options that lost**, by argument. Never passing would stall a block that two kinds of processor split while a third is down. A lower bar on time alone would let liars who copy an outlier's hint
be its camp in about one order of five, in place of one in a hundred.

**Tests.** In `crates/execution/tests/execution/camps.rs`, all seen failing: `liars_who_are_most_of_a_sample_do_not_turn_a_vouch_into_a_refusal`, `nor_do_they_hold_it_up_for_ever_by_hints_alone`
and `a_larger_camp_that_has_begun_to_sign_is_no_bluff`. The seed now has no rejection, and a longest wait of 58 s.

**Cost.** The same seeds, before and after. No run slashed an honest validator or rejected a good block.

| Cartel | Runs | Late blocks | Longest wait | Headroom |
|---|---|---|---|---|
| Hints at 30% | 40 | 113, 122 | 96 s, 82 s | 1.27, 1.21 |
| Hints at 37% | 20 | 224, 248 | 92 s, 94 s | 1.95, 1.95 |
| Lures | 40 | 145, 138 | 94 s, 132 s | 1.37, 1.37 |

The block of 132 s had 54 liars in its front, and was accepted. An outlier whom 35 liars copy now signs if the honest majority has hinted and then is not heard for 30 s. No run showed that.

**What is left.** Liars who hold 52 positions, one order in 140,000, can still outvote a good block if they answer and do not only hint: `known_issue_no_order_lets_liars_outvote_a_good_block`.
Only the front may hint (E5), so a wider sample takes a change to the ledger.

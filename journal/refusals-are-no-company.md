# Refusals are no company for an approval

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

Found by a tester (a model that wrote none of the code), on four nodes of `wasm-chain`. Only one had the SHA extensions. It read a
hashing block at 0.95 s, and the rest at about 3 s. They refused, it vouched, a checker timed out, and it lost its whole stake.
No one had lied.

**Cause.** A refusal is the voice "at least 1.4 s", and three rules took that for 1.4 s:

| Rule | Effect |
|---|---|
| `Voice::is_within` called it near to any range that reaches 1.4 s | Two refusals were a quorum within 1.8× of a reading of 0.78 s |
| `Camps::common_ground` went by lower ends | A backer that read 0.6 s signed 0.87 s, to meet those who had refused |
| `Camps::are_harmless` did too | By reading: a camp of refusals was harmless from 0.88 s |

**Fix.** A voice with no upper end is near only to a reading that has none either. The other two rules go by upper ends. A lean still
goes by lower ends, since it only moves a reading toward the camp. Refusals are still company for an objection.

**Test.** `those_who_refuse_a_block_are_no_company_for_its_approval` failed before the fix, at its first case.

**Cost.** An approval of over 0.78 s now has refusals and objections against it, as a shorter one always had. So it may wait for a split,
and a block near the limit that most refuse gets fewer vouches. That delay was not measured. No format changes.

# No one answered a block of about `overrun`

Date: 2027-01-08 · Kind: bug · Crate: execution · Status: replaced

**Found by** a search over simulated scenarios: 900 noisy validators, blocks of 2 s, and a third that backs blocks of 2.9 s. It has not been shown on real processes.

**How it showed.** Two such blocks had no verdict after 165 s.

**Cause.** The front had 45 lying approvals of 0.8 s, 32 honest hints of 2.2 to 3 s, and 19 of `overrun`. A voice with no upper end is far from every approval, and a time under `overrun` is no company
for an objection. So neither part of the honest camp had four-ninths. A first guess blamed the seats' majority (L6), but liars were no majority of the seats.

**Fix.** In a sample, the larger part counts the other toward its four-ninths (`leads_a_camp_across_overrun`). Only the larger, or liars who copy a quick machine's hint on a runaway block could add
all the honest to its camp. A bar of one half was tried first, and left a block with 48 liars in its front without a verdict.

**Test.** `the_larger_part_of_a_camp_that_overrun_cuts_in_two_goes_first` in `crates/execution/tests/execution/camps.rs`, seen failing. The scenario now has all its verdicts within 57 s.
With 20 blocks of 2.9 or 3.1 s a minute, six runs left 8 blocks without a verdict before, and none after. No block of 3.1, 3.4 or 4 s was accepted, and no honest validator was slashed.

**Cost.** Such a block of 2.9 s is usually accepted, as P7 allows, and its lying backers go free.

**What is left.** At that rate the six runs still have a longest wait of 70 to 110 s. In the three late blocks of such runs that were traced, honest lanes had not yet answered or hinted, which points to their load.

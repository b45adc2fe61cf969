# A bare quorum in which one lacks the data

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

Found by a tester (a model that wrote none of the code). Of four nodes, one was down and one lacked the data. 12 of 12 valid blocks had
no verdict, six of them after 330 s.

**Cause.** A lane without company settles a split or passes only once a quorum has spoken, and "cannot run it" did not count as
speaking. The two able lanes hinted for ever, so the ledger never had the answers to break a tie.

**Fix.** In a small network that answer counts toward the quorum that has spoken. It is no company: the larger camp signs only if it
is over half of a quorum. That followed from the old rule, and now has to be asked for. Otherwise one copying liar, one far voice and
two without the data would get an outlier among seven to sign.

Counting the answer only toward passing was not built. It would reject a good block as `refused` after over 30 s.

**Tests.** `a_bare_quorum_answers_though_one_of_it_cannot_run_the_block` and
`those_who_cannot_run_a_block_are_no_company_for_its_approval` both failed before the fix, with no answer.

**It is mended only in part.** In the tester's script all six blocks now get a verdict: one was accepted at 33 s, and five were `unavailable` at 61 to 63 s, which is still late. [The rest](bare-quorum-one-pass.md) was in the ledger.

**Cost.** Such a block waits at least 4 s and is run twice. Among four, a lane already signed beside one near voice and one far one, with the
fourth unheard for 4 s. It now also does if the far one cannot run the block. A machine that is far off can be slashed either way, if
the near voice is a liar's copy. No format changes.

A lane that is stuck says nothing, so this does not help a bare quorum that has one.

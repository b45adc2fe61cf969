# Tests of disputes that had never been seen to fail

Date: 2027-01-07 · Kind: review · Crate: ledger · Status: stands

Most ledger tests for protocol 4's windows, early objections, stranded blocks and bench were written after their fixes. We undid each rule in turn, 17 changes in all, and ran the ledger's tests.

Every change failed a test, and all of those tests but one failed for some change. `a_few_censors_in_a_row_do_not_end_the_wait…` passed with its 28 s cut to 12, because [a new wait for a slash](slashes-lost-to-a-busy-lane.md) kept the same dispute open.
It now also has a dispute that outlasts that wait, and fails as it should.

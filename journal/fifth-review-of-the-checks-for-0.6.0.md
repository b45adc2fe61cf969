# Fifth review of the tests and checks that changed in 0.6.0

Date: 2027-01-09 · Kind: review · Crate: ci · Status: stands

A reviewer (a model that wrote none of the changes) read the changes to existing tests in `git diff 6209ab08 a9ee6d88`, after [the fourth review](fourth-review-of-the-checks-for-0.6.0.md). It built and ran nothing.

**Looser, and not restored.** Each came with the undoing of a fix, and is among the known issues.

| Commit | Test | Change |
|---|---|---|
| `fab58fa1` | `a_backlog_that_is_asked_for_later…` | It joined an expected failure, and its bound rose from 60 to 180 s |
| `940a1865` | `a_command_that_begins_after…` | Expected to fail. It accepts a vaguer message, and its timeout fell from 60 to 20 s |
| `39cde3da` | `a_mixed_upgrade_goes_on_beside_a_wiped…` | Expected to fail |
| `3df515a6` | `nor_does_it_if_every_other_request_hangs` | Expected to fail |
| `8f05259e` | The overtaken fetches | Two bounds rose, from 13 to 30 and from 10 to 54, and a passing case of 4 s went |

**The fourth review's six.** Items 4 to 6 are restored, and 1 to 3 are bounded expected failures. `so_it_does_after_a_wait_at_the_door` still skips the door.

**The list.** All 93 `known_issue_` tests are named in `docs/known-issues.md`, and the other way round. Two bugs there have no test: the shared queue, and the 33 s of a child of 0.4.0. Nor have five limits of the design.

Nothing that the ledger hashes or decides has changed. Four sentences of the manual and the changelog promised more than the undone fixes left, and now name their exceptions.

# `wasm-follow` kept wrong books

Date: 2027-01-07 · Kind: bug · Crate: follower · Status: stands

**Found by** two testers (models that wrote none of the code): two bugs on real nodes, and one by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On a network that began under 0.1.0, slashes of 100% and 10% were not booked: 3 of 3 | Verdicts of protocol 1 have no `penalties`, and that was read as none | It works them out from the genesis file's rules | `a_slash_of_protocol_1_is_booked_though_it_names_no_amount` |
| Started with a new genesis in its old folder, it skipped the new network's first verdicts: 2 of 2. A `reset` would do the same | Only stored handovers tied the books to a network, and most networks have none | The books hold the network's id and the last verdict's leaf, which it reads again with each page | `books_go_on_only_in_the_history_that_they_were_kept_for` |
| With books of 0.3.0 and an empty first page, a present operator's loss was erased | It took the handovers known then, none, for those that the books had taken account of | An empty page changes nothing | `an_empty_page_does_not_make_old_handovers_news` |

All three tests failed before the fixes. The integration guide had the first two gaps too.

**My fix broke plain use.** A third tester found that the follower then died at the first handover, and called every node a liar: 2 of 2. Only a page's first proof brings handovers, and I dropped that verdict before reading it.
`handovers_are_taken_from_the_proof_of_a_verdict_that_is_booked_already` shows that. The drill has no handover, so nothing had seen it. It also asks on when that verdict fills a page by itself, which has no test.
The same tester saw it stay silent after a `reset`, until the new history was as long as the old. It now says that the node has too few verdicts.

**Cost.** Each page carries one more verdict.

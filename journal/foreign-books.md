# `wasm-follow` adopted 0.3.0's books of another network

Date: 2027-01-08 · Kind: bug · Crate: cli · Status: stands

Found by a tester (a model that wrote none of the code). Given such books, it printed only verdicts 5 to 7 of 0 to 7, stamped the books with the new network's id, and kept a head of slot 505 in a chain that ended at 8.

Books of 0.3.0 name no network, and their `next` and `heads` were taken on trust. The follower replays the verdicts before `next` anyway, so it now works out the heads again and refuses if they differ.
It writes nothing until then, so refused books stay as they were.

Cost: a restart during that replay begins it again. Two histories with the same heads after the same number of verdicts cannot be told apart, since the old books hold nothing else that can be checked.

Tests: `books_of_an_earlier_release_and_another_history_are_refused_and_kept`, and `known_issue_so_are_they_if_they_have_the_same_heads` for what is left.

# The pages on a follower, and for a block without data

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code). On a follower every live page but `/` got 404, even that of a final block, since only `/` had a route. All now get 501. `a_live_page_is_called_a_validator_s_and_not_missing` failed first.

**Found by** writing `a_block_that_waits_for_its_data_is_not_shown_as_a_bad_one`: a block's account counted validators that lacked its data among those who "would not accept it". It now counts them apart.

`a_node_that_is_alone_among_900…` covers one real node's pages in a network of 900. The browser's tests cover a report and a list of 900. No test shows the live pages of a running network of that size, which takes 600 nodes.

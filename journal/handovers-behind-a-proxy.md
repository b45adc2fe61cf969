# A proof from one node, and no handovers from the next

Date: 2027-01-07 · Kind: bug · Crate: cli · Status: stands

Found by a tester (a model that wrote none of the code). Behind a proxy that picks among four nodes, one of them cut off since before a handover,
7 of 32 `submit` commands exited 2 with "not a Lattice node's" for an accepted block.

The Rust client reads a proof and its handovers in separate requests, and took an empty page of handovers for a broken server. It is now the
passing error `catching-up`, so `submit` asks again and `verify` exits 3. `client.py` already waited.

Test: `a_proxy_whose_next_node_lacks_a_proofs_handovers_is_no_bad_input`.

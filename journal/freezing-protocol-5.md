# Freezing protocol 5

Date: 2027-01-09 · Kind: bug · Crate: frozen · Status: stands

`crates/frozen/src/v5` is the ledger of 0.5.0, less what only other crates read. Its reasons for refusing an entry or a petition are cut down to yes or no, and that was the risky edit.

The golden log reaches the release's digests, but has few motions. So for one run, each step of the unchanged ledger was also made on the frozen copy, and their bytes compared. All 215 of the ledger's tests agreed.

The first switch from the real 0.5.0 passed, but six of its starts took 36 s each. A node learns that its peers are older from the version of their messages, and I had raised only the protocol's. Both now rise together.

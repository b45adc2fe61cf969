# A lone upstream can forge a receipt

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: replaced

This stays open (`known_issue_a_lone_upstream_cannot_forge_a_receipt`). These options were weighed, and none was built.

| Option | Why not |
|---|---|
| Answer 202 until the block's verdict proves it | A client that waits for `counted` before it sends its reports would never send them, and no verdict shows an undisputed block's reports |
| Demand two answers | A follower with one upstream, or with a hung one, could take nothing |
| Prove that a batch has the entry | It needs a new proof from every upstream. And whether a logged entry counted is the ledger's decision, which a follower cannot replay |
| Commit to the counted entries in each header | Sound, but the header's layout is fixed for good, and the snapshot that it names comes only every 64 heights |

A forged `counted` makes a producer stop sending. It never gets a verdict for that block, and may send it again at any time.

## An attempt

We built the first option: a `counted` that only one upstream gave became 202. The expected failure then passed. But no follower in a line, and none beside a hung upstream, could confirm an open block, which failed three tests of documented behaviour. A follower of 0.5.0 confirms those. It was undone.

Protocol 6 is final, and its headers do not commit to which entries counted. So a fix needs a new protocol, or followers that replay the ledger.

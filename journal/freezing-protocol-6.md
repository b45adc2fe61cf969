# Freezing protocol 6

Date: 2027-01-10 · Kind: decision · Crate: frozen · Status: stands

**Problem.** Heights that 0.6.0 certified must replay whatever the ledger becomes. The frozen ledgers of protocols 5 and earlier still used today's `Block`, `Entry`, `Pass` and `Petition`, and protocol 7 was to change them.

| Option | Why not, or why |
|---|---|
| Copy all of `lattice-protocol` | It would repeat keys, proofs and handovers, which clients fix for good anyway |
| Go on sharing, and only ever add variants | A new field in a block would silently change every old state's bytes |
| **Copy the statements that can change, and share what proofs fix** | Chosen. That is about 100 lines |

Protocol 6 takes about 5,100 lines. It shares protocol 5's orders, votes, classes and sanctions, and its body but for one flag.

## Is the copy the release?

| Check | Result |
|---|---|
| 0.6.0's golden digests: 448 heights of 900 validators | The same |
| The golden log leaves out much, so once, while today's ledger was still 0.6.0's, every `apply` and `govern` in its 285 tests also ran on the frozen copy. The encoded states and the effects were compared | No difference |
| Folders that 0.6.0 itself left when killed, with a slash, two handovers, a dispute and open blocks | They replay to their certified headers, and carry on |

The conversion drops a roll call that is under way, since those who answered it may not have been upgraded.

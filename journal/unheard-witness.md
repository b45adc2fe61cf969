# A witness at an unknown address was not heard within one era

Date: 2027-01-08 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on real nodes, in 4 runs of 4.

**How it showed.** Two of four disks went back to a snapshot, and the third node had lagged since. The witness had all its files, and was up for 20 s of the hold. But it listened at a new address,
since its move had passed and was not yet in force. The three ended their hold, and replaced every verdict after the snapshot. At its old address, 2 s were enough to stop them.

**Cause.** The link sends only to logged addresses, so no question reached the witness. Its calls got through, but a call only compares eras, and these were equal.
The lock went with a call only from a node that lacked its key. Every test of a moved witness had let its move end an era.

| Which nodes show their lock | Verdict |
|---|---|
| All, with every call | In a hold a peer judges by the point at which it joined, so every newer lock costs it a pairing. At 900 validators and ten calls a second each, that could be thousands a second. Not measured |
| Those whose log is not final for 3 s | That is every node in a hold, with the same cost |
| Those that are joining and lack a quorum | Misses a witness that kept running while its address changed |
| Those that have heard of no new batch for 3 s | Chosen. A node that hears batches is reached by the link. One that hears none has only an old lock, which is news only to a peer that has gone back |

**A trap.** The loop for dormant nodes cleared the lock as it ended, which is on every turn of an ordinary node. The request to send a lock again, with a token, comes in a later turn. The tick now clears it.

**Result.** On the tester's script the restored nodes say that they have strayed, and nothing is replaced. `a_witness_of_their_own_era_is_heard_from_an_address_that_no_one_knows` forks without the fix.
It covers a witness that kept running, and one that starts at once or 14 s late, with and without its folder.

**Cost.** One more datagram with each call of such a node. A witness at an unknown address must be up for over 3 s of the hold.

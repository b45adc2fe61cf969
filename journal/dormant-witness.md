# A witness that had lost its handovers was not heard

Date: 2027-01-08 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on `77c27b6`.

**How it showed.** An era ended, and a block got its verdict. Three of four validators went back to snapshots from before that, or were restored and trusted. The fourth was up with its own signing record,
but had lost its data folder, or had one flipped bit in `handovers`. The three went on after 3 s, answered 404 and signed a rival. Without the era's end they waited.

**Cause.** A node that has been in a later era than its handovers lead to answers no one, since it would understate. Its calls named only the era of its handovers, so nothing that it sent showed that it knew better.
The same held for a node that lacked its seat's key, and for one that was still looking for its seat.

| Option | Why not, or why |
|---|---|
| Claim the era reached, as a sign | It only adds 17 s |
| Believe that claim | One liar could halt every restart of two-thirds |
| Give peers their marks back | Marks are lost with the folder, and show nothing to a trusted node |
| The receiver takes the certificate as its own lock | It would outlast a restart. But a wiped node could take one of a history that was given up, and never join |
| **Show the lock, and check it under the receiver's keys** | Chosen. Keys outlive most eras, and an honest vote in a later era proves that this one has ended |

Only the last was built. The rule is in the manual. The proof only keeps a node listening, so `f + 1` running nodes still let it join.
It gives a liar nothing that a handover would not, with one exception: a history that was given up without a jump. Its lock [holds up a restart](lock-without-a-jump.md) of two-thirds.

**A wrong guess.** The first build took the sender's vote out under the key with which the node had started. The tests passed, and the tester's case with a rotation did not:
a node without its folder starts with its retired key, which is the one that the genesis names. It now tries its two latest keys.

**Tests.** In `crates/node/tests/whole/dormant.rs`, six tests failed without the fix, each after 4 s: a lost folder, with and without `trust`; a lost record beside a journal; the sender's own rotation; a lost key; the sign; and the way out by `reset`.
`so_it_does_if_it_starts_with_its_retired_key` is the case above. `no_lock_proves_a_later_era_without_an_honest_vote_in_it` and `a_lock_of_a_history_that_trust_has_given_up_holds_up_no_restart` guard against halts.
On real nodes the tester's four cases now answer 503.

**Cost.** Letters have one more kind, which earlier releases ignore. A node that takes no part adds up to three datagrams to each call.
A stranger can make a joining node do 256 more pairing checks a second while it listens, and eight afterwards. A flood beyond that can crowd out the proof, as it can [a mover's handovers](restored-before-a-move.md).

**What is left.** Another signer of the lock may have changed keys in a lost era. The record holds the sum of the votes and no keys, and the disks that went back never had that key.
To one who lacks a signer's public key, the sum is a random point, and a liar can send such a point after any power cut. So the nodes must go on, and they do after 20 s.
A record that kept the changed keys would close this, but that is another stored format, and its 450 bytes could hold only one or two.
The test is `known_issue_a_lock_under_a_key_that_all_have_forgotten_keeps_its_verdicts`.

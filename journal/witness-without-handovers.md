# A witness without handovers is heeded again

Date: 2027-01-08 · Kind: bug · Crate: store · Status: stands

**Problem.** [The second copy of the handovers](handovers-beside-the-record.md) replaced the proof of a later era by `f + 1` votes. A witness that had lost both copies could then stop no one, though release 0.4.0
kept those verdicts. That was taken for two separate losses. But a record that is mounted as a lone file has no second copy, and there one lost folder was enough.

| Option | Why not, or why |
|---|---|
| A third copy, in the journal | It is lost with the folder, which is the likelier case |
| The last handover in the record itself | A record has 450 bytes, and peers may be several eras behind |
| Peers leave a mark in every era | Marks are in the folder too, and would cost `n²` datagrams an era |
| Believe a seat that claims a later era | One liar could halt every cold start |
| **Both proofs: handovers where they exist, and otherwise `f + 1` votes** | Chosen. Only this was built |

**Why it gives no one a halt.** The `f + 1` signers leave under a quorum. So any quorum of honest nodes has one that entered the later era, and that one has the handover unless it has lost it.
The votes are checked under the history's id, so those of a history that was given up fail. The exception is a real fork that was never continued: the other side's lock then looks like a lost future.

**What differs from 0.4.0.** A failed check now shuts its sender out for a minute. So the whole certificate, and its forms without the sender's vote under two keys, travel in one letter and count as one try.
And a lock is not checked while its sender still has handovers to give, since they may name its signers.

**What is left.** Another signer may have a key that only the lost handovers named. The lock is then a random point to all who are up. Release 0.4.0 lost those verdicts too.

**Tests.** `a_witness_that_has_lost_both_copies_of_its_handovers_keeps_its_verdicts` forked before. Two more plans cover the witness's own rotated key, and a witness with nothing but its lock.

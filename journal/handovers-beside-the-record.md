# The signing record keeps its handovers

Date: 2027-01-08 · Kind: decision · Crate: node · Status: stands

**The problem.** A node that lost its folder kept a lock of an era that it could no longer prove. It showed that lock without its own vote, and peers took `f + 1` signatures under keys that they knew as proof of a later era ([dormant-witness.md](dormant-witness.md)).
That failed once another signer had changed keys, and such a node knew only the first addresses. Both were known issues in which verdicts could be replaced.

| Option | Why not, or why |
|---|---|
| Keep only the era's keys and addresses in the record | Restored peers could check the lock only while `f + 1` signers kept their keys |
| Put the handovers into the record's own file | Each vote rewrites that file, and it would grow without bound |
| **A second file of the same format beside the record** | Chosen. It costs one more sync for each era, and under 1 kB for each change |

Each handover goes to the same offset in both files. A read takes whichever is sound and writes both again, so the upgrade, a lost folder and damage to either are one case. A start checks only the last indexed handover, so it does not grow with the network's age.

## Plans that did not hold

- "The two files are always equal." Nodes may hold different certificates of one handover, and a folder can come from another node. So each file has its own cursor while they are read. `a_copy_is_read_on_past_a_folder_whose_certificates_have_other_lengths` covers it.
- "An upgrade can simply rebuild." That follows every handover again, which is measured at 33 s for ten days of heavy turnover and 380 s for a hundred. An empty copy is now filled byte for byte, and its last record is written after the rest are synced.
- "Handovers of a given-up history can be cut off at the start." A mistaken genesis file would then destroy them. They fail their checksum under the new id, and stay until others take their place. The index goes first then, or it would seem to fit those.

## What it gained and cost

It deletes the proof by `f + 1` votes, the subtraction of a vote from a certificate, and the search of a node's files for its seat. A node that has lost its folder needs no `--join`.

One case got worse. A witness that has lost the folder's handovers *and* its record, but not its journal, used to prove its era if no other signer had changed keys. It no longer does. That takes two separate losses on the only witness, beside a quorum's rollback.
`known_issue_a_witness_that_has_lost_both_copies_of_its_handovers_keeps_its_verdicts` shows it. A record that is mounted as a lone file has no second copy, and the node warns of that.

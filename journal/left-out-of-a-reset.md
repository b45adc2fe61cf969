# A validator that was left out of a reset halts the new history

**Found by** a tester (a model that wrote none of the code), on `35b2179`.

**How it showed.** Three of four ran `reset`, and made new verdicts. The fourth came back, and nothing was final again. Some nodes' loops spun, and they reported a hung disk.

**Cause.** A reset keeps the network's id and keys, so the old history's certificates stay valid. A node follows any valid handover or lock that is ahead of its own.
The loop spun because the old era's ending was found in conflict at every turn, and each conflict asked for another turn.

| Option | Why not, or why |
|---|---|
| Refuse a handover that contradicts the node's own final batches | Where the old history is the longer one, nothing contradicts it until the node has followed it |
| Refuse one while the node's own era is live | Any stall or restart opens the door again, and it does nothing for an old lock |
| Take a certificate that bears the node's own forgotten signature for a rival's | That is the very evidence by which a node finds that its disk went back, and a reset node that did not sign is misled all the same |
| Believe nothing ahead but from signers of the node's own last certificate | Of six, two laggards and two that are ahead look the same, and would halt. At first we thought this the most promising |
| Begin the new history in views above the old | Does nothing for handovers |
| Mix a count of resets into the link's keys | The one left out could no longer find the fork, nor a wiped node its peers |
| Count resets, and learn nothing from a lower count (chosen) | We first turned it down, since a wiped node has no count and a repeated command splits the network. One rule answers both |

**Fix.** A conflict that is known already asks for no turn. And `reset` raises a count in the signing record, which goes with every message and letter (`lives.rs`).

- A node takes nothing from a lower count but questions. It listens to a higher one, so the validator that was left out reports the fork as before.
- A node with no history takes the count of most of its peers, if they are `f + 1`. That serves one that was wiped, and one that was reset alone.
  A wiped node counts only peers that have a certificate, so that two resets and a wipe do not void the history of a fourth.
- A node whose own history grows, and is up to date, takes its peers' higher count: it has come into the new history.

**Tests.** `crates/node/tests/whole/left_out.rs`, in virtual time, so it would hang if a loop spun. The tests of rival histories now run with and without a reset.

**Cost.** Three bytes on each message after a reset, and none before. Two on each letter, and one in the record. A new history now needs a whole quorum of resets, as the guide always said, where `f + 1` and wiped nodes did.

**What remains.** The old certificates are still valid, so a liar can bring them in, and so can a validator that was left out and has then lost its record but not its folder.
A node that is wiped while one that was left out is running may follow that one, and must then be reset. Only a new genesis is free of all that. [`trust` has the same flaw](left-out-of-trust.md).

# What an anchor says about a fork

Date: 2027-01-08 · Kind: decision · Crate: protocol · Status: stands

**Problem.** An anchor made every later certificate of the old id invalid. After a real fork the other side also has certificates from *before* the anchor's view, and those still verified, so one file proved two verdicts.
And a node with that side's handovers was refused only if they reached the anchor's era. Otherwise it waited for ever.

A stored proof has a header, and a path to that header's verdict root. Nothing in it shows whether the header is an ancestor of the anchor.

| Option | Why not, or why |
|---|---|
| List every kept header in the file | About ten megabytes for each day |
| Put the peaks of the verdict tree in the anchor | Sound, but a path reaches a peak only if that subtree was full when the proof was made. Fresh proofs, which clients store, would fail |
| Always refuse proofs from before an anchor | Our first choice. But most continuations follow lost disks and no fork, and every stored proof would stop counting |
| **Refuse them if the anchor says `forked`** | Chosen. The command sets it from the folder's evidence, from a node that it asks, or from `--forked` |

A fork that no one knows of stays a limit: `known_issue_an_anchor_ends_a_fork_that_no_one_has_seen`.

For the handovers, the anchor now lists the digest of each earlier era's last header. That is 32 bytes for an era whose handover every new client fetches anyway. It replaces the check of the anchor's
certificate under the node's own keys, which missed a rival that had changed only a non-signer's key. A wiped node also no longer takes a rival's handover from a peer.

## A first start

Images from between `init` and the first vote give a witness 3 s, since a first start has no hold. We could have held it while any seat is silent. That would cost every launch and every continuation with a validator down
30 s, and a network must begin once a quorum is up. It would also leave the case in which all seats answer and only a newcomer knows better. So it stays a limit: `known_issue_a_first_start_waits_for_a_witness_that_comes_late`.

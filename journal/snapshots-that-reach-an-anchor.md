# Nodes with the old genesis file went on beside a continued network

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), and left open in [two](snapshots-from-before-a-continuation.md) [entries](anchor-that-ends-in-a-draft.md).

**How it showed.** Three of four came back with the old file, on snapshots that reach the anchor or only the start of its last draft. They went on beside a running witness,
so clients with the old file got other verdicts.

**Causes.** Such nodes have forgotten nothing, so no vote exposes them. And an anchor's draft was shown as a notarization, which failed its check.

**Fixes.**

- Rule A7. The witness shows a certificate of the new history, and the bytes from which its id follows. The earlier entry thought that this needs a transfer in parts.
  It does not, since the receiver has the ends of the eras itself, or else is exposed by a handover. That leaves about 100 bytes for each anchor. A node that believes it
  takes no more part, and its status says `genesis`.
- The witness checks once whether its last anchor ends in a draft, and shows it as one. That matters only until the new history has begun.

| Option that lost | Why |
|---|---|
| Over a third of the votes suffice | Operators may go back to the old file until a quorum has voted under the new one |
| Check the certificate under the keys of the anchor's era | Retired keys could then stop a network |
| Exit with a message | A supervisor would start it again, and the witness would have to be heard in each new hold |

**Tests.** `ancestors.rs` of the whole nodes. Its two expected failures are now ordinary tests, with one to three anchors and a witness that moves.
`so_does_that_draft_before_the_new_history_has_begun` failed with A7 alone. The tester's `draft_anchor.py` now holds on real processes.

**Cost.** One more datagram for each proven call from an earlier history, and a new value of the status's `wait`.

**Open.**

- A follower cannot show this, since it would need a new route (`known_issue_a_follower_stops_those…`).
- Nor can a witness of 0.5.0, which answers no call under an earlier id, and shows no anchor. A tester replaced a verdict that way in 4 of 4 runs. The quorum cannot check its datagrams
  without the new id, and heeding them unchecked would let any stranger stop a cold start. So we see no fix. `lab/switching/mishaps.py` has the story.

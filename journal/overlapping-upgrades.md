# Overlapping restarts in an upgrade halted the network for ten minutes

Date: 2027-01-07 · Kind: bug · Crate: node · Status: replaced

**Found by** a tester (a model that wrote none of the code), on `35b2179`.

**How it showed.** Four operators upgraded from 0.2.0 within seconds of each other. Each new node ignored every peer that it had met as an old one, for 600 s, even after that peer had upgraded. The first verdict came after 593 s.

**Cause.** 0.3.0 changed two messages and left `MESSAGES_VERSION` at 2. An old node's datagram therefore opened, failed to decode, and was taken for a liar's.

**Fix.** The version is 3. Nodes of 0.2.0 and 0.3.0 are refused at the link, with a line in both logs, and nothing is held against them.
We left the ten minutes for a garbled message as they are: a shun that ended with the sender's run would let a liar end it at will.

**Test.** `messages_change_only_with_their_version`, in `crates/node`, pins the encodings of all messages to the version. `python -m lab.upgrade` upgrades real nodes.

**Cost.** Old and new nodes do not talk, so the log pauses while neither has a quorum. A second tester showed that with 0.3.0, whose messages have changed again since, and the changelog now says to restart together.

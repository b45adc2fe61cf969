# `genesis --continue` gave up networks that were alive

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** testers (models that wrote none of the code), in 0.5.0. The command exited 0 without `--accept-loss`:

- on a network that was running, or only in its hold. The runbook then emptied every node.
- when a follower in `--ask` was the only node with the old verdicts. No validator can fetch from one.
- from the folder of a stopped node, whose handovers were damaged.
- when the nodes could not reach each other, since their backups were from before two moves.

**Cause.** It took one look at each node, and compared only final heights. Those say nothing of what a node will do
next, nor of the batches past them.

**Fix.** It now asks every 3 s. It refuses as soon as a node holds or grows. It goes on once each validator's height, era
and wait are unchanged, and have stood still for 10 s, or for 60 s if the node names no wait. The folder's own node must
be among those asked, and must hear as many validators as answered. It has then journaled its record's lock and its
peers' certificates, so the existing check for a lacking batch covers folders of equal height. The folder's handovers
must reach the anchor's era, and no node may know of a later one. Only another validator's folder excuses missing verdicts.

**What failed.** To catch damage that a peer has yet to notice, I asked it for the missing verdicts over HTTP. A node
that waits serves none, so that refused every peer. Its status is believed. Refusing unsettled nodes at once would have
been simpler than watching, but would push operators to `--accept-loss`, which checks nothing.

**Tests.** `tests/cli/continuing.rs`, and those in `src/genesis/continuing/survey.rs`.

**Cost.** The command takes 3 to 70 s, unless it has `--accept-loss`.

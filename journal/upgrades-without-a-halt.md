# Upgrades without a halt: the design, and its first step

**Only the first step is built.** The rest is argued from the code, and nothing of it has run.

## The problem

Nodes of two releases refuse each other's datagrams. So the log halts from the moment that over a third have upgraded until two-thirds have.
A tester (a model that wrote none of the code) saw that on seven nodes, from the second upgrade to the fifth. It also found that a node which was left on the old release answered `/health` with 200,
70 heights behind, and 404 for a final verdict.

## Built: a node that is left behind denies nothing

`Outdated` needs a certificate of the later protocol, and the link refuses the datagrams that carry it whenever `MESSAGES_VERSION` has changed too.

| Option | Judgement |
|---|---|
| Believe any datagram with a later version | Its eight bytes are not authenticated, so anyone could take a node out of its load balancer. One early upgrader would do so to all |
| A notice that is fixed for good, with the certificate | It proves the fact. But a node that also missed a handover cannot check it, and it needs a budget for pairings. It belongs with the switch below, whose handover is that proof |
| Believe the mismatch only once the node's own log has stood still for 10 s | Chosen. A forger gains nothing while the log moves. In a halt it can turn a 404 into a 503 and make `/health` 503, which overstates nothing |

Such a node says `catching-up` with the `mismatch`, serves the verdicts that it has, and answers 503 for others. It goes on voting, since it has no proof.
The same holds for a node that missed a `genesis --continue`. It helps only from this release on, and for its first 10 s the node is like any other that is cut off.

## Not built: the switch

| Design | Judgement |
|---|---|
| One release speaks two protocols | The frozen ledger only replays. Making heights would need the old planner, link and lanes too |
| The old program starts a staged new one | It cannot serve 0.4.0, nor a container image, which holds one release |
| The new program runs the old one as its child, and takes over its files | Chosen. Each release needs only the previous one's command line and HTTP API |

1. `lattice node --previous PATH` reads the folder without writing. While the last handover names no later protocol, it runs the child with the same flags. So going back before the switch changes no file.
2. The switch is a motion with one new change, "protocol N from the next era", hashed as an `extension` so that old verifiers pass it. **This needs a field in the ledger, and so must be in protocol 5** for the next upgrade to use it.
3. Readiness is that motion's approvals. The parent signs one when it starts, since it has the key and proves by running that the release is installed. `status` and `pending` then show who is ready with no new message.
   This motion alone should need `q + f/2` approvals, and they should lapse unless renewed, or those who went back would still count.
4. The old node stands down at that handover, and exits. The handover is already synced twice, so after a kill the parent sees the same thing. An old release that finds it in its folder refuses to start.
5. A restart of all at once is a cold start, with a hold of 30 s. A parent that saw its child run up to the handover knows that no disk went back, and may start as one that has run all along. It keeps that in memory only, so after a kill the hold applies.
6. 0.4.0 refuses any `extension`. Its signal must be an ordinary motion that the parents agree to read so, such as one that repeats the rules. Its nodes go on after that handover until their parents stop them, which is today's upgrade compressed into a second.

A follower needs no switch while the formats of verdicts and handovers stay as they are. It reads handovers in postcard, so a new kind of change must be an `extension` there too.

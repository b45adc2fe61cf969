# One rule for the release that a node runs

Date: 2027-01-09 · Kind: decision · Crate: cli · Status: replaced

**Problem.** Six conditions in four places decided when a node took its files over: one for each case that had gone wrong. A tester (a model that wrote none of the code) found four more between them:
[a crash in a mixed upgrade](mixed-upgrade-after-a-crash.md), [a restart after a failed switch](restart-after-a-failed-switch.md), [plain starts together](plain-starts-together.md) and [a power cut](power-cut-with-previous.md).

**The common cause** was that a node could not see what it needed. One that had yet to choose answered no one. An old node showed itself only by a refusal, once a second, and never to the second port.
So each condition guessed at the one thing that matters, which is whether each release could have a quorum.

**The rule** is `Standing::course`, a function of a count of peers, and `docs/upgrades.md` has it as a table. Each seat now answers one question with one of four things: upgraded, previous release, either, or waiting.
0.5.0 needed no change for that, since it answers any call in its own seal, at the source and with no limit. A node with a child still looks like an old one.
So where a quorum is up and the old release has none, nodes stop their children, which are of no use then, and thereby become visible to each other.

| Option | Judgement |
|---|---|
| Follow any peer that has upgraded | One early upgrader would end every fallback |
| Let upgraded nodes pass on who has asked them | Children could run on, but the running node would need state and a message for upgrades |
| No node takes its files without a quorum | The steadiest. But a lone node on old files would never start, so it could be no witness, and `trust` would refuse its folder |
| Only nodes with `--previous` need the quorum | Chosen. A node without the flag cannot run the old release anyway, so its choice costs only its way back |

## The model

`src/upgrade/course/tests.rs` runs the real function on every network of 4 to 7 nodes, with each node in any of eight states, or ten with restored ones. That is 6,270 and 19,162 networks.
No history is assumed, so they include whatever a crash or a restart at any step, a lost answer, or the edge of a lapse can leave. In every order of steps:

- The network comes to rest.
- At rest a release has a quorum, if either could have one among the nodes that are up, and no step costs the last such chance.
- Without a switch no node takes its files while the old release could go on.
- Restored nodes that have heard a witness complete no old quorum. No other fork is possible, since a node runs one release at a time and never goes back.

The model has no time, and each step sees the true count. The timers, the sockets and the real 0.5.0 are left to `lab/switching`.

## What stays open

- [Liars who come to a switch and then stay away](a-failed-switch.md).
- A liar answers as the old release and does not vote, while an honest node waits without `--previous`. The count then says that the old release could go on (`known_issue_a_liar_cannot_keep_a_mixed_upgrade_split`). It ends once all use the flag, or none does.
  Stopping a child after a minute without a height would mend it. But children must be down together to meet, so for over a minute, and two power cuts in a row would then halt an honest network.
- [A cut link in a mixed upgrade](switch-across-a-cut-link.md).
- With 0.4.0 as the child, a count needs the child's port, so a standstill beside a stranger costs a stop of up to 10 s.

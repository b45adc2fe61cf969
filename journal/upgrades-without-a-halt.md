# Upgrades without a halt

Date: 2027-01-08 · Kind: decision · Crate: cli · Status: replaced

## The problem

Nodes of two releases refuse each other's datagrams. So the log halts from the moment that over a third have upgraded until two-thirds have.
A tester (a model that wrote none of the code) saw that on seven nodes, from the second upgrade to the fifth. It also found that a node which was left on the old release answered `/health` with 200,
70 heights behind, and 404 for a final verdict.

## A node that is left behind denies nothing

`Outdated` needs a certificate of the later protocol, and the link refuses the datagrams that carry it whenever `MESSAGES_VERSION` has changed too.

| Option | Judgement |
|---|---|
| Believe any datagram with a later version | Its eight bytes are not authenticated, so anyone could take a node out of its load balancer. One early upgrader would do so to all |
| A notice that is fixed for good, with the certificate | It proves the fact. But a node that also missed a handover cannot check it, and it needs a budget for pairings. |
| Believe the mismatch only once the node's own log has stood still for 10 s | Chosen. A forger gains nothing while the log moves. In a halt it can turn a 404 into a 503 and make `/health` 503, which overstates nothing |

Such a node says `catching-up` with the `mismatch`, serves the verdicts that it has, and answers 503 for others. It goes on voting, since it has no proof.
The same holds for a node that missed a `genesis --continue`. It helps only from this release on, and for its first 10 s the node is like any other that is cut off.

## Who runs the old protocol

| Design | Judgement |
|---|---|
| One release speaks two protocols | The frozen ledger only replays. Making heights would need the old planner, link and lanes too |
| The old program starts a staged new one | It cannot serve 0.4.0, which has no such code |
| The new program runs the old one as its child, and takes over its files | Chosen, and the only one built. Each release needs only the previous one's command line and HTTP API |

## How they agree

| Option | Judgement |
|---|---|
| A new kind of motion, "protocol N", with a higher threshold in the ledger | The cleanest to read, and my first design. But 0.4.0 refuses it, so a second mechanism would be needed now, and this one could not be run until the next release |
| One ordinary motion, whose approvals are the readiness | It passes at a bare quorum. All the others drop out at the switch, so one node that is down would halt the log. Approvals also cannot be taken back |
| An open motion from each ready seat, and approvals only once `q + f/2` are open | Chosen. It works from any release since 0.2.0's motions, though only 0.4.0 was run. A signal can be withdrawn, and the approvals show that a quorum is running at that moment |

The motion must change nothing and still name the release. A seat's own address passes without approvals, and another's stays in the list of addresses that peers try. A motion with rules drops other open ones when it passes.
Giving shard 0 a marked key and its own key back only resets that shard's reserve of slots, as any change of its key does. A signal could undo a real change of that key, so nodes approve none while such a change is scheduled, and renew theirs after it.

The price is that the ledger does not enforce the threshold: two-thirds who approve by hand get a switch. Liars can also signal and then stay away, which halts the log until more have upgraded. No count of claims prevents that.

## A node that missed the handover

Its child can link with no one, and sees only unauthenticated mismatches. Switching on those would let a forger move a node past the point of no return.
So the parent stops the child, and asks for handovers as a newcomer does, into memory. Only nodes of the new release answer, and the answer is a proof. Without it the child is started again, and waits four times as long.

## What was run

`python -m lab.switching` has seven real nodes and a block a second. One node is down throughout, one goes back and forth, and one is killed within 2 s of the handover. With five ready, nothing may pass.

| Longest wait, from | With the hold of a cold start | Without |
|---|---|---|
| The released 0.4.0 | 34.4 s | 5.5 s |
| This build, as its own previous release | 33.8 s | 3.6 s |

The hold guards against disks that went back while their nodes were stopped. A parent that has just seen its child ready knows better, and skips it. It knows that only in memory, so after a kill the hold applies.
I had overlooked that old files can be moved into place under a running child. A review by another model found that, so the node must also recover the height that the child last showed.

A second run of each gave 6.9 and 5.6 s. With 60 nodes on 0.4.0, of which just the 50 needed were ready, the longest wait was 5.6 s, and there was one handover.
The node that was down joined 13 s after its start. 0.4.0 refused to start on a node's files afterwards. It was not run on 900 processes, where 750 open motions make each node's list about 300 kB.

## Found in review

A tester (a model that wrote none of the code) put three of four nodes back to snapshots from before the switch. Their children could not read the fourth, formed a quorum, and replaced verdicts within 6 s.
I had asked peers only after a standstill, to save 3 s at each start. They are now asked first. The same tester found that a node which lost its folder after the switch started a child that refused the record, so the handovers beside the record count too.
At first they were asked for only 3 s, which a witness that started 12 s late missed. It is now 33 s, as in a hold. No answer can end that early but the switch's handover, since nodes of the old release cannot be read.
So each start before the switch costs a node 33 s. Nodes that are asking pass the handover on, so one witness should reach 900 in seconds, which was not run. A release whose predecessor has a hold should ask from another port during that hold instead, or a power cut would cost both waits.
With the 33 s, the drill's longest waits were 12.1 s from 0.4.0 and 3.7 s from this build, and the witness that started 12 s late stopped the other three.

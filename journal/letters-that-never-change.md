# Witnesses' letters keep the bytes of 0.6.0

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

**The problem.** A snapshot brings back the program of its day, and a witness runs whatever its operator has installed. The seal of a letter
covered the link's version, so each release could hear only itself. 0.6.0 got a second seal for 0.5.0 (rule T7), and each later release
would have needed one more. A restored old program can never learn a new one, so only the new side could ever bend.

| Option | Outcome |
|---|---|
| A seal for each earlier release | One more set of calls to every silent seat with each release, and a second reader to keep right |
| Copy every type in a letter into the courier | Handovers, changes, rules and certificates are the format of proofs, which clients have fixed for good. A copy adds conversions and no promise |
| Pin the seal, copy only what the link owns, and hold the rest with vectors | Taken |

**What a letter depended on.**

| Part | Now |
|---|---|
| The link's version, in the seal | The constant 5. The link went on to 6 |
| The link's datagram size | The constant 1,232, with a compile-time check that the link's is no smaller |
| A certified ballot, which is a message of the link | `lock_form`, which names each field, so a new one fails to compile |
| A leaver's words, which hold the link's requests | They keep the link's version in their seal. They are no testimony, so they stay free to change |
| Handovers, changes, certificates, what a vote signs, the views of an era, the credential | Fixed vectors |

**The vectors** were written by 0.6.0's code. Each must be read and written back byte for byte, and must have its effect on a courier: the lock
is taken, the handovers with all ten kinds of change are followed, and so on. Reading back alone would pass if two variants changed places.
One lock is of protocol 65,535. A last test changes each byte to 0 to 15 and notes which letters still parse, so it also fails if an enum at any
depth gains a variant. That would be a handover which 0.6.0 cannot read.

**On real processes** (`lab/witnesses.py`, one run of each). Three of four go back to snapshots of 0.6.0, and the witness starts 12 s into the hold.

| The three run | The witness runs | Outcome |
|---|---|---|
| 0.6.0 | 0.7.0, with a lost history of protocol 7 | They stop |
| 0.7.0 | 0.6.0 | They stop |
| 0.7.0 | None | They go on, which shows that nothing else gives the snapshots away |

**What does not cross.** Marks travel on the link: see [files that are not believed alone](files-that-are-not-believed-alone.md).

## A witness that is up first

A tester (a model that wrote none of the code) restored a whole network of 0.6.0 beside a follower of 0.7.0, and 34 served verdicts were replaced. The follower was up
first, as followers usually are. Its one upstream took the proof while it started, called itself outdated, and never linked with a peer. A node that has joined passes
such a proof on.

| Option | Outcome |
|---|---|
| Show the last proof of protocol 6 first | The usual snapshot is taken at the stop for the upgrade, and has that already |
| The follower writes letters to every validator | It stopped the tester's network. But it takes 80 lines, and the UDP port may be closed to followers. We needed it after all: see below |
| **The follower waits until that upstream has joined** | Taken. The story `new-follower` of `lab.witnesses` runs it |

A validator's letters cannot wait like that, since a call does not say whether its sender has joined. It stops every node of 0.6.0 that it reaches, and so must reach over
a third of them if they are still starting. From 0.7.0 on, a switch is a handover, which any node passes on.

**One tier up, waiting does not work.** The tester put a follower of 0.6.0 between the two, and the verdict was replaced again (1 of 1). That follower hands a proof on at once, and its status says
`lagging` both while its validator joins and while it holds, so there is nothing to wait for. We had exempted followers from the wait without following the proof further. Now a follower that stands still
behind such an upstream also sends each validator a letter, about every 4 s. The story `tiered-follower` runs it. If the validators' UDP port is closed to that follower, the case stays open, as part of K39.

# Fitting the consensus engine to a quorum of 600

Date: 2027-01-05 · Kind: decision · Crate: ordering · Status: replaced

This is the design of 0.1.0. [locks.md](locks.md) and [leaders.md](leaders.md) tell what replaced it.

## Problem

`commonware-consensus` fixes its quorum at `n - f` with `f = (n - 1) / 3`: 601 of 900. P5 needs progress with
exactly 600 up. The engine also expects a full mesh (300 validators filled 32 cores in the early spike), syncs
eight times a view, and its stock runtime reads the wall clock for its timeouts (`Clock::current` is
`SystemTime::now`), which "wall clocks affect nothing" forbids.

## Options

| Option | For | Against |
|---|---|---|
| A phantom 901st member with a public secret key, as in the spike | Worked there: 2 heights a second on 8.8 cores | The phantom must join a tally only once 600 real votes are in, and be left out of every proof, of the leader order and of every client's count. Three places to get P2 wrong. |
| Write Simplex ourselves | About 500 lines, no adapters | Throws away a well-tested voter, and nothing showed that the engine cannot keep a promise |
| The overlay collects, the engine only votes (chosen) | Reading the source showed that the engine uses its quorum size only in its own vote collector. It hands received certificates to the signing scheme, which is ours. | The adapter is about 700 lines, and rests on that reading: the version is pinned |

So the engine is given no votes but the leader's. The overlay adds votes into a certificate at 600, and the
scheme accepts it. No phantom exists anywhere, and a proof is plain BLS over real validators.

Collecting outside the engine also settled how a rejoining node sits out. The first idea was for the scheme to
refuse to sign. That is unsafe with this engine: `construct_nullify` marks the vote as cast before it signs, and a
later retry is then sent without being journaled. The second idea, to let it sign and drop the votes at the
socket, leaks them inside any certificate that the node's own engine assembles. With the overlay collecting, a
held vote is in no tally at all.

## The runtime

The engine is generic over a runtime. Ours (`engine/context.rs`) is plain Tokio with a monotonic clock and files
in memory, whose writes are copied into the node's one journal. That gives two syncs a view and one thread, and
the same code runs in Tokio's paused time, so the fault simulation runs the node that ships rather than a
version over another runtime.

## Departures from the starting design

- **No seconding.** The design lets a node with no record of a stuck view second what more than a third have
  signed. We release votes only from the highest view that a quorum has proved, never earlier. A finalization of
  that view would need its notarization on a quorum of disks, one of which would have told us. That gives the
  same bound (a rolled-back node counts as a fault only when the network was stuck) with no second way to vote.
- **The seed comes from the height that logs the backing, not the next.** Waiting would add a height to every
  block. It would buy nothing: leaders serve eight views and know their own signatures for all of them, and no
  one else learns the signature before the backers have signed.
- **Reports name the block's digest.** Lanes work from batches that are not final yet. Without the digest, a
  producer could sign two blocks for a slot and have an honest report on one counted for the other.

## Replaced

The engine was removed in `9149ad6`; [locks.md](locks.md) says why. The seed and the reports' digest stand as above.

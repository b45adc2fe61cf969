# Voting by locks, and a signing record outside the data folder

Date: 2027-01-06 · Kind: decision · Crate: ordering · Status: stands

## Problem

On `8a24b84` final verdicts could be replaced with nobody lying. Six validators: two lag, two lose their
folders, and those four are a quorum. Each asks the others how far the network is, all understate, and after
4 s of "stuck" they finalize a rival. The fault simulation had never seen it because it kept lost disks within a
third. Once it stopped doing that, it found the fork on 15 of 50 seeds of that style.

The same commit could stall for good (6 of 100 seeds of another style): with exactly a quorum up and one folder
wiped, views advanced and nothing became final. In Simplex with terms, a nullify vote forbids finalize votes for
the rest of the term, so a node that might have forgotten one had to sit out, and the others could not do without it.

Both faults have one root: Simplex's safety state is all of a node's recent votes and certificates. That is too much
to keep in a second place, so a node that had lost it could only guess from its peers.

## Options

| Option | For | Against |
|---|---|---|
| Keep the engine (`commonware-consensus`). Keep only a view number outside the folder, mark the node as *lost*, and let it rejoin on the word of enough nodes that are not | The smallest change; a well-tested voter | Needs a counting rule over lost nodes and liars, a state for "lost" in every answer, and still a way out of the stall. The engine's timeouts and leader order are fixed when it starts, and both had to change too |
| Keep the engine, and put its whole journal outside the folder | No new protocol | Two syncs for every vote, on two files; the stall and the timeouts remain |
| Two-phase locks, as in Tendermint and HotStuff-2 (chosen) | The safety state is one number and one certificate: 512 bytes. Nullify votes promise nothing, so they need no disk and no care | Our own voter. [ordering-engine.md](ordering-engine.md) had rejected that because "nothing showed that the engine cannot keep a promise". Now something had |

Only the third was built. The ballots, views and proofs are those of protocol 1, so clients saw no change from
this step. The adapter that went was 980 lines; the change as a whole removed 474 more lines than it added, and
900 lines of `Cargo.lock`.

With locks, the rule that a node which lost its data "counts as up while such nodes and liars number under `2q − n`"
needs no code at all. A wiped node votes as safely as any other, and can vote only once it has fetched the locked
batch. A quorum stored that batch, so someone who is up has it under exactly that condition.

## Details that were not obvious

- **The lock is the certificate, not its view.** With a bare number, a network that lost every copy of the
  certificate would have locked nodes and no leader able to satisfy them. The certificate also makes a wiped node's
  answer to a rejoining peer provable, which is what keeps the 404s away.
- **Still two syncs a height.** The plain way is three: the journal and the record before notarizing, the record before
  finalizing. The record written at finalizing now also claims the next view, so that notarizing needs only the journal.
  The price is that a restarted node skips one view.
- **A proposal is no longer a vote**, so it leaves before the leader's sync instead of after it.
- **No finalize vote once the term has ended.** It would be safe, but a late lock makes its holder refuse the next
  leader's proposal.
- **Two copies, written together.** Alternating slots would survive a torn write too, but one flipped bit in the newer
  slot would silently roll the record back by a vote.
- **Old votes.** An old nullify vote was a promise not to finalize, so a node that finds the engine's records closes every
  8-view term that they mention. Our first plan was to take the lock from the journal's own certificate records. But a
  journal restart kept only the finalization and the certificate that opens the view, so a notarization followed by a
  nullification could be only in the engine's files. `released_votes.rs` therefore reads those.

## Starting afresh

Deleting the folders now makes a network wait for ever, by design. `lattice reset` deletes the record too. We first
wanted only "make a new genesis", since a reset network's old proofs still verify. The command exists for test networks
that must keep their id, and its help recommends the new genesis.

We also first meant a node to halt on seeing a rival finalization. Then one operator who missed a reset would stop
everyone else, so a node now disowns the rival, keeps the evidence, and goes on if its own branch has a quorum.

## Result

The first build passed the old simulation's 100 seeds unchanged. On real processes the four answer 503 and wait, and
the stall's ten tries took 9 to 19 s each.

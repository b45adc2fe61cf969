# One rule for rejoining

Date: 2027-01-07 · Kind: decision · Crate: ordering · Status: replaced

[A later change](stopped-quorums.md) replaced the doubt that a rollback casts, and narrowed the limit.

## Problem

[Lost records](lost-records.md) made a node say whether its signing record was its own, and believed it. Where evidence was missing the record was
presumed innocent. Testers (models that wrote none of the code) then got two rival verdicts for one slot, both passing `lattice verify`, in nine ways with no liar:
[an intact laggard](intact-laggard.md), [a wiped quorum](wiped-quorum.md), [old records that came back](old-records.md), [restores without a stamp](missing-stamp.md),
and [backups of earlier releases](released-backups.md). Each had its own exception in the code.

## The rule

Each answer carries a standing, and a standing above doubt needs evidence. A node joins on a quorum of answers, of which `f + 1` have such a standing.
docs/ordering.md has the table and both arguments. Two properties shaped it:

- **A node only ever judges itself.** Peers hand it its own signatures, and it reports what follows. So no liar can accuse anyone, and an answer stays a few bytes at any size of network.
- **A running node is better evidence than a file.** No disk can have been swapped under a process that has joined. So while `f + 1` keep running, nothing new waits: wiping, moving or
  rolling back the last node of a quorum costs what it did.

Nothing here touches the hashed ledger.

## Options for seeing an old record

| Option | Catches | Why not, or why |
|---|---|---|
| A random incarnation, new with each new or doubted record, which a quorum stores before the node votes | Moves and late mounts | Misses snapshots, which keep the incarnation. The wait for a quorum adds nothing: quorums meet in `2q − n` nodes, and within that many faults locks are safe anyway |
| Each answer lists every validator's highest vote | All | Unsigned, one liar accuses everyone. Signed, it is 65 KB an answer at 900 validators, and 52 GB for a cold start |
| The signers of certificates (chosen) | Snapshots too, with no new state | A certificate has only the first `q` votes, so a slow site may be in none |
| A mark that each run leaves with all peers (chosen as well) | Slow nodes | 2 datagrams to each peer in a run, and 25 bytes in its journal. It is a hash under the node's secret, so no peer checks anything |
| A copy retires its original by path | A move within one machine | Nothing else |

Only the chosen two were built.

## Wrong guesses

- **"Not intact if a peer has seen a later life" is enough.** It is not, for the very case that suggested it. Two of four move in turn while a third is down, and go back. The second mover's old disk
  has seen the first one's later life, but nothing that is up has seen the second's. That leaves two nodes that look intact, which is `f + 1`. So a rollback that shows must cast doubt on nodes against which there is no evidence.
- **Each one that shows cancels one that looks intact.** That was the first build. It holds for machines that went back in turn, but of seven, one early mover and two that moved together pass it.
  Now the stopped nodes must also be a quorum without those that were found out. This came from writing the limit down, and not from a seed.
- **That doubt can apply always.** Seed 10000119 then halted with all six up: two were rolled back, and cancelled two of an intact quorum, which would have gone on had they stayed down. A whole intact quorum is now exempt.
- **Only this era's certificates and this key's marks need checking.** Seeds 10000716 and 10000733 forked: the last machine went back to the first moment of an era, so it held no certificate of that era, and the others had rotated their keys.
  A node now also looks for its vote in the era's ending, and checks marks under the keys with which it started. A mark under a key that it has passed over or deleted is still lost on it.
- **Once all have answered, the doubt can be dropped.** That is the rule which let an intact laggard replace a verdict. It was not built.
- **A reset node may call itself intact while it knows no height.** An asker with a history then counted it. It has a standing of its own, which only askers without a height believe.
- **`keygen` could leave a token that says the key has never signed**, so that two-thirds can begin a network. But whoever ships copies of the keys and later starts the originals begins the log again. It was not built.

## What no design can see

Take a quorum of nodes whose disks hold no later signature of one another, and let the rest be silent. Each disk is then one that the node really had, and together they are what a power cut at
that moment would have left. A network must go on after a power cut with a third down, and it has no clock that it trusts. So it must go on here too. Snapshots of several machines at one moment are such a case.
The same holds for all `n` wiped, which is a first start. These two are the limit that remains. A starting node listens for 3 s before it vouches for itself, so that a distant witness is heard.

## Cost

| What | Before | Now |
|---|---|---|
| A new network | Began with two-thirds | Begins with all, or after `trust` on `f + 1` |
| Two-thirds restored, the rest intact and up | Went on | Waits for `trust` |
| A restart of nearly all, with some staying down | | Up to 3 s later |
| The same, if the quorum needs a node that was rolled back | Went on | Waits for one more node, or for `trust` |
| Copies of 0.1.0's or 0.2.0's folders | Went on with two-thirds | Go on with all, or after `trust` |
| Each start | | Two or four more syncs, for the seal |
| Formats | | Two messages, one journal record and the signing record gained fields. 0.3.0 cannot read them |

The fault simulation's judge changed with the rule. It plays the operator's `trust` only when, by its own count, too few are intact. A rolled-back machine counts as up only beside `f + 1` that serve, or a quorum of others.

## Results

785 seeds from 10,000,000 on were run, on four successive builds. None was run on the last build but the two that had forked.

| Failures | Seeds | Since |
|---|---|---|
| A fork | 10000716, 10000733 | Mended, as above |
| A halt | 10000119 | Mended; it is now only late, at 87 s |
| Late by 1 to 21 s after an outage, mostly on slow heights | 10000085, 10000407, 10000567, 10000727, 10000866 | Open |
| Held to the checks of a calm run, though the plan had an outage | Five | The plan's label was wrong |

Those plans roll machines back one after another, since snapshots of one moment are past what any design can see.

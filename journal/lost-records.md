# Nodes that have lost their signing record

Date: 2027-01-06 · Kind: decision · Crate: ordering · Status: replaced

[A later rule](rejoining.md) replaced the exceptions and the limits below.

## Problem

[Locks](locks.md) made a lost data folder harmless, as long as the signing record survived. Two ordinary deployments
did not keep it. In a container with a read-only key it landed on the throw-away root. And the guide kept key, record and
data in one folder, which a backup brings back together. Such a node said in good faith that the log had got no further. With
two laggards and two lost volumes among six, or three of four restored, a final verdict was replaced.

The fault simulation had kept lost records within the fault budget, so it could not see this. Once it drew them on any number
of machines, the old rule gave 11 forks and 3 vanished verdicts in 405 seeds. It stays as a planted bug.

## Knowing that a record is a copy

| Option | Catches | Why not, or why |
|---|---|---|
| The file's number and birth time, and `/etc/machine-id` (chosen) | Any new file: `tar`, `rsync`, `cp` into an empty folder; a snapshot on another machine | Misses a restore that writes into the old file, as `cp -a backup/. live` and `rsync --inplace` do |
| The time of the last change | Those too | `chown` moves it, and Kubernetes and many entry scripts run that at each start. A restart of all pods would halt the network |
| A new file for every save | All | A second sync, of the folder, at every height |
| A small unsynced stamp that is made anew at every save (chosen as well) | Restores in place | No sync and no clock. A power cut leaves an older stamp or none, which accuses no one |

Device numbers and host names are left out, since containers change them. Only the chosen two were built.

Because a copy now shows, the record may lie in the data folder. It goes there when the key's folder is read-only, or is a
tmpfs or an overlay that the data is not on. Otherwise a restart of all containers would lose every record at once. It is not
always there, since a record that survives is worth more: it tolerates liars beside any number of lost folders.

Records of 0.2.0 name no file, and its containers lost theirs at each start. All nodes upgrade at once, so both must be
believed. The price is that a backup from before the upgrade passes as intact.

## Whom to believe

A node joins once a quorum has answered, of which `n − q + 1` are intact: then no quorum fits among the rest. That is the most
that can be asked, since a bare quorum with `2q − n − 1` lost nodes must go on. There are two exceptions.

- If no one who answers knows a height, the network is new. Otherwise none could start.
- If all `n` have answered, one intact node will do. Three restored of four must go on when the fourth returns, and nothing
  tells a fourth that saw everything from one that lagged.

## Votes that are still on their way

On paper one round of answers is not enough. A leader holds finalize votes of nodes that then forget them. They rejoin from
peers that have not seen the notarization yet, those peers sign later, and the batch becomes final with signers who are
not locked on it. So a node that is not intact asks again once the term is over, and until then casts only nullify votes.
The simulation did not find this fork without the second round (324 seeds of the likeliest style); unit tests hold the rule.

The first version waited out the next term too, for a forgotten notarize vote in its first view, and then by mistake sat out a
third. As the last of a quorum on 700 ms round trips that was a standstill of 21 s, and a block missed its minute. With two terms, three
of 5,423 seeds still did. Now a lock binds to its batch and not only its view, which makes a double notarization harmless, and
one term does. A plain restart costs the same term. The three seeds pass.

Not closed: a forgotten vote in a new era's first view, if the node rejoins in the old era. The stricter lock should cover it by
the same argument, but no test aims at it.

## New operators

A seat's new operator has no record, and cannot be told from one that was wiped. Three seeds gave two seats of a bare quorum, four of six,
to new operators at once, and the network waited where it used to go on. We could have believed keys that are new in an era
while no one knows a height of it. That would repeat the exception of a new network at every handover, so we kept the wait:
`lattice trust` is exactly right for a node that has never voted. The simulation no longer owes verdicts in that state.

## Results

Each of these seeds may lose or copy records, on up to all machines.

| Ledger | Seeds | Forks, conflicting votes or vanished verdicts | Other failures |
|---|---|---|---|
| Protocol 2's | 6,438 | 0 | 3 deadlines (in one, every honest copy had been wiped), 2 of log time, 2 refused good blocks. Five lost no record, and the other two lost none after the healing |
| Protocol 3's, as first merged | 4,541 | 0 | 566: late verdicts, also on calm seeds, and a panic in the planner. Of 563 run again under the old rule, 407 failed too |

On real processes a restored quorum of 4, 7 or 10 (`rsync --inplace`, `tar`, `rsync`) answered 503 until the rest returned, and
all were ready 2.4 to 2.7 s later with the same verdict.

# Giving up history makes a new id

Date: 2027-01-08 · Kind: decision · Crate: protocol · Status: stands

**Problem.** After `trust --accept-loss`, the lost history and the new one had one id, and both had valid certificates. Release 0.4.0 made the log *jump* by 2 × 10^8 views to outrank the
lost one. Testers then found a halt for each way round that: a second `trust` of the same backups, a jump by a liar, backups that end in an era's last batch, a wiped node that meets a
lost handover, and a record that certifies a lost height. And a client accepted both verdicts of one block.

## Options

| Design | Why not |
|---|---|
| More rules for jumps | Each rule had reopened another case, and no jump makes a lost proof fail |
| Number the histories | Two restores of one backup pick the same number. If higher numbers win, a quorum of retired keys can overrule a running network |
| A new genesis, with the old state in it | Old verdicts and producers' signatures would stop checking |
| **An anchor in the genesis file, with a random salt** | Two-thirds of the operators must act, not a third, and clients need the new file |

A vote's id depends only on its view. So the replica needed no new state: it starts locked on the anchor, and every lost certificate is simply invalid.
Tickets and beacons take the new id too. The new history uses the same views again, and the lost one would otherwise have foretold its leaders and draws.

## No conversion of folders

We first planned a mark in the journal that says which history the folder is of, and a step that cuts it back. But a folder that loses its journal would then look like one of the
first history, and be refused. Checking signatures instead fails for a lost era whose handover is gone.

So each stored certificate names the id that it is under, and a start drops those that the file does not know. Nothing is rewritten, so no crash can leave half of it done.
The same rule covers the old file on a new folder, and a second `--continue` whose first never made a height.
A node refuses to start only if a dropped finalization is of batches that it holds. One that it had merely heard of, from a witness's lock, is no loss to it.

## Which height

1. *The newest notarized batch*, as first designed. A restored quorum notarizes a rival during its hold, in views above the lost finalization. That proof would then be below the anchor, and still verify.
2. *The newest final header.* Fault seed 179 lost a served verdict with that: a power cut had taken the only intact node's finalization, though its votes and batches were on disk. 0.4.0 kept that verdict.
3. *Both.* Old certificates count up to the final header. The newest notarization after it is in the file, and is valid because the file says so. The new history builds on it.

For the third, a node journals its record's lock as it starts, and a node that cannot join syncs its journal. Otherwise the command, which reads only the folder, would not see what peers had given it.
Two of about 510 new fault seeds then found folders whose newest final height was an era's last, reached by a handover and a snapshot. No record in the journal said that it was final, so the command
found an older anchor, or none. A node now journals the handover's finalization too.

## A fork before the anchor

A tester (a model that wrote none of the code) let three of four fork, and then continued from the fourth's longer history. The three were not refused, since all their views were below the anchor's.
They met the anchor as a conflict, and did what a node does with any rival: they kept their own history, dropped the lock, and finalized their branch under the new id.
We had assumed that the watch for forks would cover this. It does the opposite, on purpose. Now a node that has not reached the anchor stops at a conflict with it, or with anything after it.
It is told to move its folder aside, not to reset: its record has been through `init`, and three resets would leave no quorum.

The tester then let each side end an era with a rotation of its own. The rivals shared no link key with the witness, so they never met the conflict, and waited. Now a start checks the anchor's
certificate under the keys that the node's own handovers give for that era. A node whose rival handovers stop short of the anchor's era still only waits, until it is reset.

## The first start

With `lattice init`, the rule that `n` blank nodes begin a log went, and with it the standing of a reset node. A first start now takes a whole quorum of first records, not `f + 1`:
a third of the machines, put back to just after `init`, would otherwise have begun a rival log beside wiped ones.
A reviewer (a model that wrote none of the code) pointed out that machine images taken just after `init` would still begin one at once, so a first start listens too.
A first record also counts toward a backed quorum later on, so a validator that missed the launch can help after a power cut. It still joins from doubt, in case `init` was run on a wiped machine.

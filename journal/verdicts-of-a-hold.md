# Verdicts that were notarized in a hold

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes of `046531a7`.

Our models gave the witness a finalization or a lock. But a hold notarizes over a hundred batches with neither, and one finalization then serves them all. The tester let the witness go down, or be cut off,
just before that, and put the quorum back to before the hold. Verdicts were replaced in three ways.

## The anchor took the rival

The witness stopped the quorum, and fetched its new notarizations while doing so. `genesis --continue` took the highest view, which was now the rival's, and 17 served verdicts were lost.

| Rule for two notarized lines | Why not, or why |
|---|---|
| The highest view | The bug |
| The line that the folder held first | A failed term also leaves two lines, and then the later one may have been served |
| Refuse, and ask the operator | The operator knows no more than the folder and the nodes do |
| **The first, unless the node voted for the other in a hold, or a failed term explains it** | Chosen. A failed term passes over one batch and uses no view twice. If a node that was asked has strayed, even that does not count |

All folders have the same final height here, so the runbook did not say which to take. The command now refuses any but a witness's while one is waiting beside strays.

## Wiping the strays finalized the rival

Only the strays' records said that the rival was tainted. Once they were wiped, or restored again, the laggard and the witness were `f + 1` intact nodes with a higher notarization.

| Option | Why not, or why |
|---|---|
| The witness keeps to its lock | It cannot tell this from a batch that was rightly passed over |
| Take two certificates of one view as proof | Needs no one's word, but the two histories need not share a view |
| Believe one stray | One liar could halt every cold start |
| **Believe `f + 1` strays, and save that** | Chosen. So many leave no quorum anyway, so it costs no verdict that would have come by itself |

With `n = 3f`, `f` nodes can go back beside `f` laggards. That is the limit that we already had.

## A record kept nothing of the hold

Only a finalize vote saved a lock. So a witness that lost its folder had no certificate of those batches. Each held vote already saves the record, and now takes the newest notarization along.
We did not raise the lock in memory: the node could then not vote to finalize that same batch as the hold ends, which would cost a height.

## Verdicts that no one had

The same tester continued a network from a folder whose `verdicts` file was cut. The command said that it kept 253, of which 228 were gone. It now reads them all, unless a node that it asked has every one.

## A laggard passed for the witness

A reviewer (a model that wrote none of the code) then followed the new runbook. A laggard also waits for intact nodes, so the command took its folder, and even sent the operator there.
It also took a witness that had lost its folder. Strays know which batch they had forgotten, and could name it in their status, but not once they are wiped. We did not build that.
The command now asks for `--accept-loss` whenever a second node may be the witness, or the folder has a certificate without its batch. The operator must then know which node was up.

## What the new draw found

Disasters from seed 20050000 on now also draw a cold start just before the disks go back. Seed 20051075, one of about 400, halted after `genesis --continue`. The strays had notarized a rival in the very view of the anchor,
and a node kept the first batch that it had seen in a view, even against a finalization. The finalization now wins.

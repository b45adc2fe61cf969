# A fork when exactly a third had strayed

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: replaced

**Found by** the check `fault-seeds`, with seed 20202637, one of 3,000 new disasters.

## What happened

Of six validators, 2 and 4 were down while 0, 1, 3 and 5 made height 230 final. Then 1 and 3 went back to snapshots, and
notarized a rival with 2 and 4 in their [hold](the-hold.md). Witness 0 came up with nothing but its lock, which was
enough: 1 and 3 found that they had strayed, stopped, and told all.

The rest heard that and ignored it, since rule H7 took `f + 1` such words, which is three. But a rival needs only
`2q − n` nodes that have gone back. If `n` is a multiple of three that is `f`, and the others are then a quorum. They
went on from the highest notarization, which was the rival's. The seed's second power cut only delayed this.

We had listed the case as one that no design can close: the four "see the same if the batch was never final, and the
other two have gone down". That was wrong. In our own test of it the two had not gone down, and said that they had
strayed.

## Options

| Option | Verdict |
|---|---|
| Take two notarizations of one view as proof | The two lines need not share a view |
| Always stop on `2q − n` words | One line. But where the lost history has the later views, six go on rightly by themselves, and would then need an operator. And 300 liars of 900 could halt a healthy network with one message each |
| Stop, unless a finalization contradicts the rival | Built first. We thought that the four then drop the rival and go on. They halted, as they had before: peers kept showing the rival's certificates, whose batches were pruned |
| **Stop, unless the lost history has later views than the strays' votes** | Chosen. No certificate of the rival can then be the newest. The word names the stray's last view |

That first landed for every node. A reviewer (a model that wrote none of the code) saw that it still let a lying third
halt a healthy network.

| Who heeds exactly a third | Verdict |
|---|---|
| Only nodes in a hold | Laggards that were merely cut off have none |
| **Nodes that have started, or seen nothing become final for 3 s, and no finalization past that point** | Chosen. Each laggard has waited that long while the restored nodes listened, and one laggard that stops leaves no quorum |

## Two more holes that the tests found

A node that had a finalization, but not its batches, still voted on a rival that it held whole. So a client's proof did
not stop the four. Such a node now casts no vote. Our first test of this let a witness show the finalization, and passed
without the mend: that witness fetches the final line first, and so never holds the rival.

Two witnesses could join on the laggards' word in 110 ms, and vote for the rival before the restored nodes next asked
them, 1 s later. Nothing became final. But they then counted as strays, and `genesis --continue` prefers a line that its
node has voted for in a hold. A holder now asks back at once whoever it has not heard. That narrows the race to a round
trip, and does not exclude it. So the command also asks for `--accept-loss` if the folder's own node has strayed.

## What is left

| Limit | In one run | In the other |
|---|---|---|
| A restored node stops before it has heard a witness and told the rest, and the witnesses have only locks | It is merely down, and the batch was never final. The four must go on | It had gone back, and the batch was final |
| Exactly a third says falsely that it has strayed, during a stall or a start. The log waits for `genesis --continue` | They lie, and the rest should go on | It is true, and going on replaces verdicts |

The second is new, and is the price of the mend. The need for a stall is no barrier to liars who plan it, since one or two
silent leaders of theirs make one. So 300 of 900 can stop a healthy log until it is continued. So many can fork it anyway,
by voting twice.

## Tests

`tests/histories/thirds.rs` in the fault simulation scripts the cases. Without the mends three of its tests fork, one
halts, and in one the witnesses vote for the rival. The simulation now excuses a wait, and never a fork, if more restored
machines than the fault budget have said that they strayed, and have voted as far as the newest final view.

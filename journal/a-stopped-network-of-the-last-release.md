# The next release refused a stopped network, and took a running one's empty disk

Date: 2027-01-10 · Kind: bug · Crate: cli · Status: stands

**Found by** the test that starts today's nodes on folders of 0.7.0, as I wrote it. The second half was found by a tester (a model that wrote none of the code).

## How it showed

[A program that is started too early](staged-programs.md#a-program-that-is-started-too-early) refused any folder of 0.7.0 until a handover named its protocol. A
network that had stopped has no such handover, so its folders opened under no later release. That breaks the promise on stored data.

The check also returned at once if it found no mark of a release. So on an empty disk the next release joined a network that had not switched, and left marks that
locked the network's own release out. The stand-in, which has the same messages, also reported a fork that never was.

## The cause

It asked the wrong question. The harm is done when the others go on without this node, and that depends on what they run now.

## The options

| Option | Why not, or why |
|---|---|
| Refuse if any seat answers the poll of the eras | In a stop of all, the third node would refuse because of the first two. One liar could stop every start |
| Tell releases apart by the link's first eight bytes | Anyone can forge those, and a node tells one stranger a second |
| Wait until a quorum waits too | Nodes that wait have no API, so an operator sees nothing, and a lone backup could not be continued |
| **Ask each seat for its protocol, and refuse if over `f` run an earlier one** | Chosen. With so many on the old release, the new one could have no quorum. Liars alone are too few |

The question is a new kind of letter, which 0.7.0 ignores. A seat that answers the poll but not that letter counts as earlier. Without a mark, the genesis file
says which protocol the network may still run. The false fork went with [the batches that only a snapshot led past](freezing-protocol-7.md).

## What it costs

A node with no mark of this release waits 3 s at its first start, if its network began on an earlier one. If an operator starts the new program by mistake while
the network is down or out of reach, that node is out until the others have switched. 0.7.0 refused in that case, since it refused in all. Safety does not rest
on the check: the two releases refuse each other's messages, and the signing record binds both.

## Tests

The story `stopped` of `lab.staging` fails on 0.7.0 and its stand-in, whose first node exits. It replaces the half of `too-early` that demanded that refusal.
`too-early` now has a node on an empty disk as well.

# Testing on many machines

Date: 2027-01-05 · Kind: measurement · Crate: testnet · Status: stands

The results are in [protocol-1-figures.md](protocol-1-figures.md#many-machines). This is how the tests were shaped, and what they found.

## What load to compare across sizes

The question is whether a validator's CPU and traffic stay flat from 100 to 1,000 validators. That
needs the same log at every size. Simulated for three minutes with the plain rules:

| Option | Result |
|---|---|
| `steady`'s 40 shards, 30 checkers and 300 ms blocks, unchanged | The lanes drown: 858 of 1,200 blocks were good and rejected at 100 validators, 291 at 250, none at 1,000. The same checks fall on a tenth of the lanes. |
| `lattice run steady --validators 100` | It keeps the lanes' load by dropping shards and checkers, so the log shrinks with the network and the curve would show that instead. Not run. |
| **The same shards and checkers, with good blocks of 30 and 75 ms** | None rejected. The log and each lane's routine load are as at 1,000. Undisputed waits look better than they would be: p99 3.2 s against 6.8 s. |

## A lab on one machine

At first no VMs could be had, so the faults were built from network namespaces. The kernel had no
netem, which left two ways to spoil links: the scenario's own `lag` and `partition`, which touch
neither HTTP nor the supervisors, or a switch in user space. The switch is 80 lines of Python and took
6% of a core for 60 validators. Every bug below showed in the lab before any VM ran.

My mistake: I started hosts with `ip netns exec`, which copies the mount table. Each copy kept the
other hosts' dead file systems alive, so after a power cut the disk came back still shut down, and
every validator rightly stopped with an I/O error. The lab now uses `nsenter` and mounts a copy.

## What the runs found

1. **The audit passed a dead network.** Because of that mistake, no validator came back from the total
   power cut. The run printed `promises=held` with 0 of 350 verdicts: on many machines a silent node
   counts as down, and that excused everything. P2 now breaks if no node answers after the drain. I
   did not make every run that ends without a quorum fail, since killing over a third from outside is
   a fair test that breaks no promise. The lab is stricter and wants every node back.
2. **A first host that rejoined excused its whole past.** It reported 310 s without a quorum where
   there had been about 80. Nodes that were silent at its first poll counted as silent since 0 s. It
   now saves its tallies every 4 s.
3. **The same bytes were told `counted` twice**, five times in one lab run (never on the VMs). Each went first to one
   node, and 1 to 6 s later to another that was behind or cut off. The log counted it once. A node
   cannot know what it has not heard, so the API's sentence and the checker were changed to allow
   this across nodes, and a node now says `counted` only for an entry that it offered.
4. **The plain rules did not survive the 70 s split.** In the lab, on a crowded machine, the checker
   found 7 blocks that waited over 60 s with a quorum, and one good block rejected. With the storm
   rules it found neither. That first run also suffered from the mistake above, though only after 295 s.

In that run the log also stalled for 9 and 10 s right after the wall clocks jumped, and I suspected
the engine's clock. It is monotonic, and neither later run stalled there. The machine's load was over
400 at the time, which is the likelier cause; I did not prove it.

## The run that missed

Only 268 machines could be had, so 1,000 validators ran three or four to a core at share 0.1, as the
100 had on 30 machines. The longest dispute wait was 10.6 s against an aim of 10, and the run was not
repeated. Both long waits (9.1 and 10.6 s) are runaway blocks that opened within 4 s of each other
as 99 validators died, at the end of a burst of four. The same pair took 5.9 and 6.0 s with 250 validators.

The log stood still for only 2.1 s, and otherwise made a height every 0.65 s, so ordering explains
about 1.5 s. The rest is probably the lanes: each dispute is shared among a crew, and the dead members'
places are filled only once they have been silent for a while. I did not confirm that. The simulator
with a crash at that moment is the place to start.

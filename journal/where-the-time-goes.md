# Where the time goes at full size

Date: 2027-01-10 · Kind: measurement · Crate: testnet · Status: stands

## The question

Where does a verdict's wait go among 1,023 real validators at the target's peak, before any speed work? The simulator blames the log's 6,000 entries a height, but it has hidden
a doubled wait before, and no real network has been offered this rate at this size. One 32-core host cannot tell: it is [73% busy](the-target-on-machines.md) with 900 validators at 7 blocks a second.

The simulator expects 76 ms of CPU a second for each validator, and real nodes have cost up to twice its figure. The lanes need 40 cores at a CPU share of 0.02. That is 200 cores before the
machines' own networking. Hosts over 60% busy have spoiled earlier figures, and a host's validators all work at the same moment, so we take 120 machines of four cores.

# The target on many machines

## Question

Do 1,023 real validators carry 57 blocks a second on uplinks of 100 Mbit/s at three sites, and does [the simulator](lines-in-the-simulator.md) foretell their waits?
One 32-core host cannot tell, since it was 99% busy at this size.

## Plan

One run each of `large-calm`, `large-storm`, `large-peak` and `large-site-cut`, with seed 9001, on which nothing was tuned.
By arithmetic, the nodes need about 55 cores, and their lanes about 35 at a CPU share of 0.005. So 48 four-core machines should leave room for bursts.

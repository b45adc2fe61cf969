# Release 0.5.0 on many machines

## The question

One host cannot run the large network, and [the last two runs](the-target-on-machines.md) on many machines disagreed. `large-peak` took 32 s on 114 hosts and 53 s on 103, with another build, seed and length.
Since then the canvass, the planner and the spare voters have changed, and none of that has run at this size.

What are the released code's waits at the target, on hosts with room? If they are near the second run's, the hosts were not the cause.
We keep that run's seed, 9003, and its whole three minutes. Its busiest hosts were 87 to 94% busy with ten validators each, so we take 128 hosts of three cores, with eight each.

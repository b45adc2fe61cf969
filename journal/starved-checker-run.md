# The `checker` check failed on a machine with no cores to spare

**Found by** the check `checker`, once, on `34d7174`. Its 13 real nodes gave right verdicts, but 44 were late, by up to 46 s.

**Cause.** Other builds and networks shared the machine, and the load average was near 100 on 32 cores. `lattice run` sizes its blocks by the cores that it sees, and chose a share of 1.
Each lane then got 21 s of CPU in 214 s, with blocks waiting throughout. An overlong block takes 3 s of that before a lane can object, and the scenario sends three.

| The same scenario | Longest wait |
|---|---|
| That run | 118 s |
| The same binary, with a scheduling group of its own | 12 s |
| `77c27b6` held to one core, where it chooses a share of 0.02 | 11 s |

Neither the product nor the check changed. The check needs about two cores that no other work takes.

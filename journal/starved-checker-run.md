# The `checker` check failed on a machine with no cores to spare

Date: 2027-01-08 · Kind: bug · Crate: checker · Status: stands

**Found by** the check `checker`, once, on `34d7174`. Its 13 real nodes gave right verdicts, but 44 were late, by up to 46 s.

**Cause.** Other builds and networks shared the machine, and the load average was near 100 on 32 cores. `lattice run` sizes its blocks by the cores that it sees, and chose a share of 1.
Each lane then got 21 s of CPU in 214 s, with blocks waiting throughout. An overlong block takes 3 s of that before a lane can object, and the scenario sends three.

| The same scenario | Longest wait |
|---|---|
| That run | 118 s |
| The same binary, with a scheduling group of its own | 12 s |
| `77c27b6` held to one core, where it chooses a share of 0.02 | 11 s |

Neither the product nor the check changed. The check needs about two cores that no other work takes.

## Again, across the hold

On `42f0054c` the same check had one late block, at 60.2 s with a quorum. The load average was 110, with CI's own builds, a tester's networks and other builds side by side.

The scenario restarts all 13 nodes at 58 s. An overlong block that was submitted at 18.8 s takes 12 s in the simulator, but the starved lanes had not finished it by then.
The hold then added its 31 s. So the hold has used up half of the slack that this check had: a block that has waited 29 s when two-thirds restart now misses its minute,
if the time before and after the outage is added up, as the audit does.

| Option | Outcome |
|---|---|
| Count a block's minute from the heal | It would excuse more than the audit does today. Not done |
| Shorten the hold | It would fit one run's 0.2 s, at the cost of time for a witness. Not done |
| Give the lanes their CPU | Done. Lanes run at niceness 5. CI's builds ran at 0 and so outranked them, and its simulations at 10. All of those now run at 19 |

The check's scenario, seed and limits are the same. The cost of the hold to a block that was already slow remains, and is a known issue.

# The hold on slow heights

**Found by** the check `fault-seeds`, with seed 10000119 on `8232f7cf`. It passed on 0.4.0 and on `42f0054c`.

Six validators come back from power cuts and restores, with 17 s of backlog, on heights of 2.8 s. The log stands two heights before an era's end. An era begins only once
the last is final, so no work is done during the hold, and the first verdict comes 45 s after the heal. Three blocks are then late, the last at 83.6 s: one needs a
12 s tie and a dispute, one waits for the dead, and one waits for the slowest lane.

| Guess or option | Outcome |
|---|---|
| The hellos of `8232f7cf` stall it | Wrong. Without them the seed is late too, at 61.4 s. Several small changes each moved the moment of the cut |
| Let work go on past an era's end during a hold | It needs batches of an era whose handover is not final. Not built |
| Count the restart that ends at the heal as part of the ending | Heights over 2 s beside a restart are outside the envelope, so this would be fair. But it would excuse every seed of that kind. Not done |
| Make changes until the seed passes again | That would hide the fault, and not mend it |
| Keep the seed, and expect it to be late | Done. It must still pass every other check, and CI fails once it is in time |

This is a cost of the hold, and is open. The second option is the fix.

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

## Seed 614

This seed passed on 0.4.0, with under 1 s to spare, and on `42f0054c`. It is late on `556bd849`, at 63.4 s. We did not find which change between those moved it.

Three of four validators restart behind 33 s of work. One overlong block in that backlog has a lying backer's vouch, one reading against it and one early pass. That is no majority, so it
needs a tie. B4 leaves out the tie's 12 s if only the dead are missing, but not while someone has only passed: that run may yet end within 2 s, and make the block short.

| Option | Outcome |
|---|---|
| Leave the 12 s out beside a pass too | It would mend this seed, but a slow machine's early pass could then get a good block refused. A right verdict comes before a prompt one. Not done |
| Have the planner put such a run first | The pass had not become a reading by the time that the block was late. This is probably the fix. Not built |
| Keep the seed, and expect it to be late | Done, on the same terms as the other |

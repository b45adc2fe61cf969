# The hold on slow heights

Date: 2027-01-08 · Kind: bug · Crate: ordering · Status: stands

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

## No era ends in a hold

An expected failure is no fix, so the option that listed these seeds is gone.

| Option | Why not, or why |
|---|---|
| Notarize the next era's batches before the handover is final | The link, the keys and the courier would each need two eras at once |
| Finalize only the era's last batch during the hold | A lost history may have passed that batch over |
| Spread the heights that are left over the hold | What we had. It slowed every block, and failed once few were left |
| **A holding leader's batch puts the changes off by 64 heights** | Chosen. It is one bit in the body, and deletes the spreading |

We had rejected this before, since operators are told the height in advance. But a change that comes 20 s later harms no one, and a late verdict breaks a promise.
A liar could use the bit to put off its own removal, so a voter allows it only in a hold, or after 3 s without a finalization. A holder refuses a batch that would end the era.

These are the longest waits. The second column also has [the earlier start of the hold](power-cut-on-900.md#where-the-time-went), and we did not run the two apart.

| Seed | Before | After |
|---|---|---|
| 10000119 | 83.6 s | 55.6 s |
| 218 | 55 to 57 s | 29.8 s |
| 228 | 55 to 57 s | 34.1 s |
| 614 | 63.4 s | 62.5 s |

If the power goes after the era's last batch is notarized and before it is final, work still waits for the hold. That is one height, where it used to be any of about 25.

Seed 614 has nothing to do with eras. Its slowest lane is busy for 56 of 59 s. It passes on the block, and then runs six younger ones while the tie waits for its reading. That is the planner's to mend.

# An era that ends in a hold

Date: 2027-01-08 · Kind: bug · Crate: ordering · Status: stands

**The problem.** If the power goes after an era's last batch is notarized and before it is final, nothing can be logged until [the hold](the-hold.md) ends.
A minute's backlog then has under half of its minute. The window is about a round trip and two syncs, once in each era.

| Option | Verdict |
|---|---|
| Pass the batch over, with a sibling that puts the changes off | In a lost history it may have become final, and a witness may have only its lock |
| Make it final in the hold anyway | In a lost history it may have been passed over. The restored nodes would then be in a later era, and deaf to the witness |
| Let the old set notarize further batches, on which the new set builds | The clean design. But the changes would no longer take effect after the handover's header, which released verifiers rely on |
| Enter the next era on a notarization | The signing record would have votes of the new era, and then need one of the old |
| Nodes that had locked on the batch say so, and enough such *pledges* let holders finalize it | Built, and not taken. [The patch](an-era-that-ends-in-a-hold.patch) has it |

The first two are the same three runs seen from inside: a power cut, a lost history that finalized the batch, and one that passed it over. Only locks from before the stop tell them apart.

## Pledges

With no liar, `f + 1` locks leave no quorum for a rival. With liars it takes `q`, which covers only the later part of the window.
The first build halted for good, in its own test and in 3 of 424 new seeds. A holder that enters an era joins anew, finds its own finalize vote in the handover, and takes its record for rolled back.
The mend is one line: count the held votes as covered. We never ran it. It would have been a second exception, in the very check that catches rollbacks, for time in half of a short window.
A verdict that never changes comes before the minute, so the design was dropped, and the case is a known issue with a test.

## Later: the wait for the dead

Fault seed 201 drew this case with no backlog, and was late by 0.7 s. A slandered block was logged after 3.4 s of listening and 30 s of hold, and then waited 24 s of log time for two dead validators, which took 26 s.
That wait had kept 36 s for a hold, with nothing for the listening. It now keeps 40 s, so a validator that has long been unheard has 20 s to save a block in place of 24.
On paths of 20 to 200 ms such a block then waits 56 to 58 s. On paths of 300 ms, and behind a backlog, it is still late.

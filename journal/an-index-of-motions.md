# An index of motions in each handover

Date: 2027-01-10 · Kind: decision · Crate: protocol · Status: stands

**Problem.** A tester (a model that wrote none of the code) passed 156 motions of 16 changes. `pending ID` and `approve ID` then took 11 to 19 s, and could not tell an earlier motion's fate.
A handover had only changes, so the commands hashed every run of them with every author and serial, and gave up at five million guesses.

| Option | Why not, or why |
|---|---|
| Search only where the ledger's last eight motions of each seat point | Older and dropped motions still need the whole search |
| Keep every id in the ledger | The hashed state would grow for ever, and the answer would be one node's word |
| One marker with its id after each motion | It doubles the parts of a handover of single changes, such as rotations, and every later proof carries them |
| **One index for up to 32 motions, of 11 bytes each** | Chosen. The id follows from the author, the serial and the changes. It is an extension, which released verifiers hash and pass over |

The search stays for handovers of earlier protocols, and for a dropped motion whose changes another has made, which has always counted as a success. It leaves out the authors and serials that an index names.
For that second purpose it stops at 500,000 guesses, and then says "dropped", which is true.

**Measured.** The tester's script now gets the right exit code from all four commands after the 156 motions, in 0.1 to 0.4 s each with a debug build.

**The tester's other lead** was that `propose` with a stake and another change proposes nothing the second time, against the manual. That is the safe way round, since a repeated command must not pay twice. The manual was wrong, and the command now says how to pay again.

## An index that fitted no letter

The first version had 64 entries in one change, which are 711 bytes. But an extension is hexadecimal in binary encodings too, so from about 52 motions in one handover it outgrew the courier's letter of 1,232 bytes. Nodes that followed the log never noticed. A new operator, who gets handovers only by letter, waited for that last part for ever.

The check `fault-seeds` found it, with seed 608: 61 validators, most of whom rotate or move in one era, and a newcomer. I first suspected the new queue of strangers' letters, and then the reordering of a burst. A print of each letter's parts showed that the burst's last letter never came. A change now has 32 entries, and `each_part_of_an_index_of_many_motions_fits_a_letter` measures the encoded part.

That print also showed that parts are taken only in order. Under 10 ms of jitter a burst of 17 letters brought about five parts each time, so a large handover takes a newcomer several round trips. That is as in 0.6.0, and is not changed.

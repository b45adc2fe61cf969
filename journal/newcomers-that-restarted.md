# New operators that restarted before their handover were in doubt

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), 2 times of 2. 0.3.0 has it too.

**How it showed.** Two of six were down, and two seats were handed over. The newcomers restarted after the motion had passed, and after the handover the network waited.

**Cause.** [The welcomes](newcomers-in-doubt.md) that show a key to be new were held in memory until the seat was known. No one welcomes an operator that has arrived.

| Option | Why not, or why |
|---|---|
| Go on welcoming until the motion is in force | A newcomer that is down at the handover is still in doubt |
| Save the record under the seat that the welcomes name | If that motion lapses and another gives the key another seat, the record is another validator's |
| Save a record with no seat, before the arrival is signed (chosen) | It takes its seat with its next save, and a copy of it shows as any other does |

**Test.** `new_operators_that_restart_before_their_handover_are_intact_after_it`. Seeds from 10,001,000 restart newcomers at any time.

**Cost.** The arrival is signed one round of calls later.
